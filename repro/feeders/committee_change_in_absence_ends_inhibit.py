#!/usr/bin/python3
"""BR1: a crew inhibits a feeder, and its site fails. The whole committee is replaced meanwhile. The site and all three of its
witnesses then lose their disks together, and 7 MW are ordered.

Expected: the inhibited breaker stays closed. --control keeps the committee.
"""
import pathlib
import re
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

SITE = 19
feeder = Feeder(SITE, 8000, 1)
grid = Grid(20, 1, [feeder, Feeder(0, 8000, 2)], ['--zones', 20])
cluster = grid.cluster


def has_stamp(i):
    path = pathlib.Path(cluster.get_data_directory(i), 'inhibits')
    return path.exists() and f'"site":{SITE},'.encode() in path.read_bytes()


grid.start_cluster()
grid.set_inhibit(feeder)
holders, committee = [SITE, 5, 9, 14], list(cluster.committee)
wait_until(lambda: all(has_stamp(i) for i in holders + committee))
assert not set(holders) & set(committee), f'expected none of holders={holders} in committee={committee}'
cluster.kill_nodes([SITE])
if not IS_CONTROL:
    committee = [i for i in cluster.ids if not has_stamp(i)][:len(committee)]
    assert len(committee) == len(cluster.committee), f'expected {len(cluster.committee)} members without the stamp, got {committee}'
    cluster.cli.apply_edit(0, lambda text: re.sub(r'committee: \[.*]', f'committee: {committee}', text))
    cluster.http.wait_for_stage(0, 'stable')
poll_until(lambda: all(has_stamp(i) for i in committee), 15)
cluster.kill_nodes(holders[1:])
cluster.disks.erase_data(holders)
cluster.start_nodes(holders)
cluster.wait_for_output(0)
time.sleep(3)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
