#!/usr/bin/python3
"""N935: a crew inhibits a feeder, whose site is then removed. An unrelated table follows. A member without feeders gets
a new disk and the current cluster file, and then takes over that feeder. The operator orders 7 MW.

Expected (docs/feeders.md: a site that "has no feeders then, and gets some later" is inhibited): the breaker stays closed.
--control keeps the disk.
"""
import pathlib
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

OLD_ID, SPARE_ID = 7, 6
feeder = Feeder(OLD_ID, 8000, 1)
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(SPARE_ID)])
cluster = grid.cluster


def apply_table(feeders):
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('table.csv', format_feeder_table(feeders)),
                                 '--base-epoch', cluster.http.get_status(0)['epoch'])


grid.start_cluster()
grid.set_inhibit(feeder)
cluster.kill_nodes([OLD_ID])
grid.silent_sites.add(OLD_ID)
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {OLD_ID},.*|  {OLD_ID};.*)\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
time.sleep(3)
grid.feeders[1].priority = 3
apply_table(grid.feeders[1:])
cluster.http.wait_for_stage(0, 'stable')
time.sleep(3)
pathlib.Path(cluster.config_path).write_text(cluster.cli.show_configuration(0))
cluster.stop_nodes([SPARE_ID])
cluster.disks.erase_data([] if IS_CONTROL else [SPARE_ID])
cluster.start_nodes([SPARE_ID])
wait_until(pathlib.Path(cluster.get_data_directory(SPARE_ID), 'configuration-2').exists, 60)
cluster.wait_for_output(0)
grid.feeders[0] = feeder = Feeder(SPARE_ID, 8000, 1, load_kw=8000)
apply_table(grid.feeders)
start_thread(grid.run_gateway, SPARE_ID)
time.sleep(6)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
