#!/usr/bin/python3
# Expected failure: GR2
"""A site fails during an order of its group, while a second site is down. The second site returns.

Expected: its fleet view has the last share of the first. --control keeps the second site running.
"""
import time

from harness.groups import NORTH, SOUTH, GroupCluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ClientSettings
from harness.timing import poll_until

FAILED_SITE, OBSERVER_SITE = NORTH[1], SOUTH[0]
cluster = GroupCluster(ClientSettings())
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'order', 8000, '--group', 'North')
time.sleep(2)
stopped_ids = [] if IS_CONTROL else [OBSERVER_SITE]
cluster.kill_nodes(stopped_ids)
time.sleep(2)
cluster.kill_nodes([FAILED_SITE])
time.sleep(3)
cluster.start_nodes(stopped_ids)
time.sleep(3)


def read_unknown_share_count() -> int:
    return cluster.read_groups(OBSERVER_SITE)['North'].get('unknown_share_count', 0)


is_known = poll_until(lambda: read_unknown_share_count() == 0, 5)
report_result(not is_known, f'expected unknown_share_count=0, got {read_unknown_share_count()}')
