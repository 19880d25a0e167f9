#!/usr/bin/python3
"""A site's clock steps 20 s ahead. The site is fenced, keeps the committee's time, and accepts a proposal, which is shed.
Its clock is then corrected.
Expected: the event report dates that request within 2 s of the true time, so not 20 s after its effect.
--control omits the step."""
import datetime
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

SITE, INITIAL_OFFSET_S, STEP_S = 6, 0.001, 20
cluster = Cluster(7, 1)
cluster.start_nodes(cluster.list_others([SITE]))
cluster.start_nodes([SITE], clock_offset_s=INITIAL_OFFSET_S)
cluster.wait_for_output(0)
time.sleep(1)
first_slot = get_slot()
cluster.set_clock_offset(SITE, INITIAL_OFFSET_S + (0 if IS_CONTROL else STEP_S))
time.sleep(2)
cluster.http.put_confirmed_proposal(SITE, 50000)
reply_time = time.time()
cluster.wait_for_output(50000, [0])
cluster.set_clock_offset(SITE, INITIAL_OFFSET_S)
time.sleep(STEP_S + 4)
requests = cluster.cli.read_report(first_slot, get_slot() - 2)[1]['requests']
request = [entry for entry in requests if entry['outcome'] == 'accepted' and entry['setpoint_kw'] == 50000][-1]
error_s = datetime.datetime.fromisoformat(request['time']).timestamp() - reply_time
report_result(abs(error_s) > 2, f'expected an error of at most 2 s, got {error_s:.1f} s: time={request["time"]} applied_at={request["applied_at"]}')
