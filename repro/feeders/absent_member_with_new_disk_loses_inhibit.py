#!/usr/bin/python3
"""A crew inhibits a feeder, whose site is then removed. A member's host fails, and a table gives it that feeder. The member
returns with an empty disk and the present cluster file (`config show`). The operator orders 7 MW.

Expected (docs/feeders.md, and the warning of `config apply`): the feeder or the member is inhibited, and the breaker stays closed.
--control keeps the first cluster file. --late=0 omits the unrelated table between the removal and the move.
"""
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import start_thread, wait_until

OLD_ID, NEW_ID = 7, 6
feeder = Feeder(OLD_ID, 8000, 1)
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(OLD_ID)])
cluster = grid.cluster


def apply_table() -> None:
    path = cluster.write_file('table.csv', format_feeder_table(grid.feeders))
    print(cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path, '--base-epoch', cluster.http.get_status(0)['epoch']).text)
    cluster.http.wait_for_stage(0, 'stable')


grid.sites_without_modbus.add(NEW_ID)
grid.start_cluster()
grid.set_inhibit(feeder)
cluster.kill_nodes([OLD_ID])
grid.silent_sites.add(OLD_ID)
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {OLD_ID},.*|  {OLD_ID};.*)\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
grid.feeders.remove(feeder)
if get_option('late', 1):
    grid.feeders[0].priority = 3
    apply_table()
cluster.kill_nodes([NEW_ID])
cluster.disks.erase_data([NEW_ID])
time.sleep(2)
feeder.site, feeder.point = NEW_ID, 1
grid.feeders.append(feeder)
apply_table()
cluster.start_nodes([NEW_ID], config_path='' if IS_CONTROL else cluster.write_file('present.yaml', cluster.cli.show_configuration(0)))
cluster.wait_for_output(0)
start_thread(grid.run_gateway, NEW_ID)
time.sleep(8)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
