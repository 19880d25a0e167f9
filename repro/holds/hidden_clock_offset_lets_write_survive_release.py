#!/usr/bin/python3
"""A site starts with a clock that is 1 s ahead, and its outbound datagrams are delayed by as much, so its round trips cannot
prove the offset. Its master writes 120,000 kW until that is not refused, for at most 4 s. After the reply,
an operator releases at another controller.
Expected: the write is refused, or the release ends it. Either way, the output is 0 kW from 3 s after the release.
--control has the same delay, and an exact clock."""
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.links import LinkRule, Network
from harness.modbus import CONFIRMED, OUTCOME_UNKNOWN
from harness.script import IS_CONTROL, report_result

OFFSET_MS, OBSERVER = 1000, 0
network = Network()
cluster = Cluster(7, 1)
site = cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
for attempt in range(1, 4):
    cluster.kill_nodes([site])
    network.set_rules([LinkRule(senders={site}, delay_ms=OFFSET_MS - 5)])
    cluster.start_nodes([site], clock_offset_s=0 if IS_CONTROL else OFFSET_MS / 1000)
    deadline = time.time() + 4
    while (result := cluster.modbus.write_proposal(site, 120000)) not in (CONFIRMED, OUTCOME_UNKNOWN) and time.time() < deadline:
        time.sleep(0.05)
    release_slot = require_success(cluster.http.send_request(OBSERVER, 'POST', '/v1/release'))['slot']
    time.sleep(3)
    if max(cluster.modbus.list_outputs_kw(OBSERVER, 4)):
        report_result(True, f'attempt={attempt} Modbus result={result} release_slot={release_slot}: expected 0 kW, got {cluster.http.format_status(OBSERVER)}')
report_result(False, f'no write outlasted a release; last Modbus result={result}')
