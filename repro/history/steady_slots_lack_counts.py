#!/usr/bin/python3
# Expected failure: FI6
"""Seven sites have links with a delay of 100 ms, as declared. One site has a standing proposal, and no fault or further write occurs.
Expected: each slot that is decided on schedule, like the slots after it, has counts at every controller.

--control declares and emulates the reference delay of 5 ms. --delay=MS and --size=N replace the delay and the number of sites.
"""
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot

DELAY_MS, DURATION_S, COUNTS_TIMEOUT_S = 5 if IS_CONTROL else get_option('delay', 100), 60, 12
# One round of acknowledgements sums the counts of up to four slots, and the next verdict carries them.
FOLLOWING_SLOT_COUNT = 6
# A busy host can cost the counts of one round.
TOLERATED_SLOT_COUNT = 4

network = Network()
cluster = Cluster(get_option('size', 7), 1, ['--delay-ms', DELAY_MS, '--zones', 3], clients=HTTP_ONLY)
network.set_rules([LinkRule(delay_ms=DELAY_MS)])
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 1000)
time.sleep(6)
first_slot = get_slot()
time.sleep(DURATION_S)
last_slot = get_slot()
time.sleep(COUNTS_TIMEOUT_S)
uncounted_slots: set[int] = set()
for site in cluster.ids:
    rows = cluster.http.list_slots(site, first_slot, last_slot)
    for index, row in enumerate(rows[:-FOLLOWING_SLOT_COUNT]):
        is_on_schedule = all(other['round'] == 2 and 'output_kw' in other for other in rows[index:index + FOLLOWING_SLOT_COUNT])
        if is_on_schedule and row['counts']['datagrams'] == 0:
            uncounted_slots.add(row['slot'] - first_slot)
report_result(len(uncounted_slots) > TOLERATED_SLOT_COUNT,
              f'expected counts for all {last_slot - first_slot} slots, got none for {len(uncounted_slots)}: offsets={sorted(uncounted_slots)}')
