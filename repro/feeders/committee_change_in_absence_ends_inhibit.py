#!/usr/bin/python3
"""BR1: a crew inhibits a feeder, and its site fails. The whole committee is replaced meanwhile. The site, three
peers and then each former acceptor lose their disks, and 7 MW are ordered.

Expected: the inhibited breaker stays closed, and the site needs no operator. --control keeps the committee and its
disks.
"""
import pathlib
import re
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

SITE, OTHER_SITE = 19, 18
feeder = Feeder(SITE, 8000, 1)
grid = Grid(20, 1, [feeder, Feeder(OTHER_SITE, 8000, 2)], ['--zones', 20])
cluster = grid.cluster
grid.start_cluster()
grid.set_inhibit(feeder)
erased, former_committee = [SITE, 5, 9, 14], list(cluster.committee)
assert not {*erased, OTHER_SITE} & set(former_committee), f'expected none of erased={erased} in committee={former_committee}'
cluster.kill_nodes([SITE])
if not IS_CONTROL:
    committee = [i for i in cluster.ids if i not in erased + former_committee][:len(former_committee)]
    cluster.cli.apply_edit(OTHER_SITE, lambda text: re.sub(r'committee: \[.*]', f'committee: {committee}', text))
    cluster.http.wait_for_stage(OTHER_SITE, 'stable')
    pathlib.Path(cluster.config_path).write_text(cluster.cli.show_configuration(OTHER_SITE))
    erased += former_committee
cluster.kill_nodes(erased[1:])
cluster.disks.erase_data(erased)
cluster.start_nodes(erased)
cluster.wait_for_output(0)
time.sleep(3)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
problem = cluster.http.get_json(SITE, '/v1/feeders').get('problem')
report_result(feeder.opening_count or problem, f'expected no opening and no problem, got opening_count={feeder.opening_count} problem={problem}')
