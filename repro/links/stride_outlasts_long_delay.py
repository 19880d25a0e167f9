#!/usr/bin/python3
# Expected failure: AV6
"""One of 3 sites has an undeclared delay of 400 ms in each direction until the action delay exceeds 25 slots. The link is then repaired.
Expected: no slot that starts over 16 s after the repair is refused, because a site has a standing proposal.

--control omits the delay.
"""
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import get_slot, wait_until

SLOW_SITE, DELAY_MS, PROMISED_TIME_S = 2, 400, 16
# The round of a slot that the stride has refused.
STRIDE_ROUND = 1

network = Network()
cluster = Cluster(3, 1, clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 1000)
if not IS_CONTROL:
    network.set_rules(build_link_rules([SLOW_SITE], delay_ms=DELAY_MS))
    wait_until(lambda: cluster.http.get_status(0)['action_delay_slots'] > 25, 45)
time.sleep(5)
network.set_rules([])
repair_slot = get_slot()
time.sleep(32)
rows = cluster.http.list_slots(0, repair_slot, get_slot() - 4)
refused_slots = [row['slot'] for row in rows if row['state'] == 'refused' and row['round'] == STRIDE_ROUND]
last_refusal_s = (max(refused_slots, default=repair_slot) - repair_slot) / 4
report_result(last_refusal_s > PROMISED_TIME_S + 1,
              f'expected no refusal by the stride from {PROMISED_TIME_S} s after the repair, got last_refusal_s={last_refusal_s}')
