#!/usr/bin/python3
# Expected failure: RE4
"""A restarted site replaces its inherited hold of 24 h by one of 5 s with the same value, gets HTTP 200, and then crashes.

Four sites do so one after another, because the result depends on the slot's position in the cycle of four steady slots.
Expected: status 200 means that the longer hold has ended, so the output falls to 0 kW once the 5 s have passed.
Another site holds 0 kW throughout. --control omits the restart.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, poll_until, sleep_until_offset

HOLD_KW, LONG_SLOT_COUNT, SHORT_SLOT_COUNT, WRITER_IDS = 50000, 345600, 20, (9, 10, 11, 12)
cluster = Cluster(size=13, max_faults=4)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 0)
for writer_id in WRITER_IDS:
    cluster.http.put_confirmed_proposal(writer_id, HOLD_KW, LONG_SLOT_COUNT)
cluster.wait_for_output(HOLD_KW)
for writer_id in () if IS_CONTROL else WRITER_IDS:
    cluster.stop_nodes([writer_id])
    cluster.start_nodes([writer_id])
    cluster.wait_for_output(HOLD_KW)
time.sleep(12)
for index, writer_id in enumerate(WRITER_IDS):
    time.sleep(8)
    while sleep_until_offset(50) % 4 != index:
        pass
    cluster.http.put_confirmed_proposal(writer_id, HOLD_KW, SHORT_SLOT_COUNT)
    cluster.kill_nodes([writer_id])
has_fallen = poll_until(lambda: cluster.has_output(0), SHORT_SLOT_COUNT / 4 + 10)
bounds = [(bound['site']['id'], bound['setpoint_kw'], bound['last_slot'] - get_slot()) for bound in cluster.http.get_status(0)['bounds']]
report_result(not has_fallen, f'after the last confirmed slot: expected 0 kW within 10 s, got {cluster.http.get_output_kw(0)} kW; (site, kW, remaining slots) of the bounds={bounds}')
