#!/usr/bin/python3
"""A crew inhibits a feeder, whose site is then removed. A member's host fails, and a table gives it that feeder by its
id. An order of all load follows. The member returns during that order, with an empty disk and the present cluster file.
--table_count=N applies N unrelated tables after the move.

Expected (docs/feeders.md): the inherited breaker stays closed. --control keeps the first cluster file. --delay_ms=N
delays the member's links.
"""
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import start_thread, wait_until

OLD_ID, NEW_ID = 7, 6
network = Network()
feeder = Feeder(OLD_ID, 8000, 1, label='moved')
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(OLD_ID)])
cluster = grid.cluster


def apply_table() -> None:
    path = cluster.write_file('table.csv', format_feeder_table(grid.feeders))
    cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path, '--base-epoch', cluster.http.get_status(0)['epoch'])
    cluster.http.wait_for_stage(0, 'stable')


grid.sites_without_modbus.add(NEW_ID)
grid.start_cluster()
grid.set_inhibit(feeder)
cluster.kill_nodes([OLD_ID])
grid.silent_sites.add(OLD_ID)
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {OLD_ID},.*|  {OLD_ID};.*)\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
grid.feeders.remove(feeder)
cluster.kill_nodes([NEW_ID])
cluster.disks.erase_data([NEW_ID])
time.sleep(2)
feeder.site, feeder.point = NEW_ID, 1
grid.feeders.append(feeder)
apply_table()
for priority in range(4, 4 + get_option('table_count', 3)):
    grid.feeders[0].priority = priority
    apply_table()
grid.send_order(64000)
wait_until(grid.list_open_feeders)
if get_option('delay_ms', 40):
    network.set_rules(build_link_rules([NEW_ID], delay_ms=get_option('delay_ms', 40)))
start_thread(grid.run_gateway, NEW_ID)
cluster.start_nodes([NEW_ID], config_path='' if IS_CONTROL else cluster.write_file('present.yaml', cluster.cli.show_configuration(0)))
start_s = time.time()
cluster.wait_for_output(64000, [NEW_ID])
wait_until(lambda: (page := cluster.http.get_json(NEW_ID, '/v1/feeders'))['inhibited'] or page['feeders'][1]['inhibited'], 60)
print(f'inhibited {time.time() - start_s:.1f} s after the start')
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
