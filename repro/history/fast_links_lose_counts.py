#!/usr/bin/python3
# Expected failure: FI6
"""Seven sites declare links of 64 kbit/s and 100 ms, which gives a stride of 2. The real links are faster. No fault or write occurs.
Expected: each slot has counts at every controller.

--control limits the links to the declared rate and delay.
"""
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot

RATE_KBIT_S, DELAY_MS, DURATION_S, COUNTS_TIMEOUT_S = 64, 100, 85, 12
# A busy host can cost the counts of a single slot.
TOLERATED_SLOT_COUNT = 1

network = Network()
cluster = Cluster(7, 1, ['--rate-kbit-s', RATE_KBIT_S, '--delay-ms', DELAY_MS, '--zones', 3], clients=HTTP_ONLY)
if IS_CONTROL:
    network.set_rules([LinkRule(rate_kbit_s=RATE_KBIT_S, delay_ms=DELAY_MS)])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, timeout_s=40)
time.sleep(3)
first_slot = get_slot()
time.sleep(DURATION_S)
last_slot = get_slot()
time.sleep(COUNTS_TIMEOUT_S)
uncounted_slots = sorted({row['slot'] - first_slot for site in cluster.ids for row in cluster.http.list_slots(site, first_slot, last_slot)
                          if row['counts']['datagrams'] == 0})
report_result(len(uncounted_slots) > TOLERATED_SLOT_COUNT,
              f'expected counts for all {last_slot - first_slot} slots, got none for {len(uncounted_slots)}: offsets={uncounted_slots}')
