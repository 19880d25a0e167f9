#!/usr/bin/python3
# Expected failure: AV4
"""One of 3 sites (t = 1) loses 95% of its inbound datagrams. The other two are a quorum on fast links, and one has a standing proposal.
Expected: no stride refuses a slot, as with a site that is cut off completely.

--control drops all of that site's inbound datagrams. --loss=PERCENT replaces the loss.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, poll_until

LOSSY_SITE, HEALTHY_SITES, LOSS_PERCENT, DURATION_S = 2, [0, 1], get_option('loss', 95), 95
# The round of a slot that the stride has refused.
STRIDE_ROUND = 1

cluster = Cluster(3, 1, clients=HTTP_ONLY)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 1000)
time.sleep(1)
first_slot = get_slot()
firewall.drop_datagrams(HEALTHY_SITES, [LOSSY_SITE], '' if IS_CONTROL else f'numgen random mod 100 < {LOSS_PERCENT}')
poll_until(lambda: cluster.http.get_status(0)['stride_slots'] > 1, DURATION_S, 0.2)
action_time_ms = cluster.http.get_status(0)['action_time_ms']
time.sleep(5)
rows = cluster.http.list_slots(0, first_slot, get_slot() - 2)
refused_count = sum(row['state'] == 'refused' and row['round'] == STRIDE_ROUND for row in rows)
report_result(refused_count > 0,
              f'expected no refusal by a stride in {len(rows)} slots, got refused_count={refused_count} action_time_ms={action_time_ms}')
