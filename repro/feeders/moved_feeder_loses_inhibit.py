#!/usr/bin/python3
"""A crew inhibits a feeder. One change removes its site, and gives the feeder, by its id, to a member that has had none
so far. The operator then orders 7 MW. With --down=1 these are two changes, during which that member is down. With
--spare=1 they are two changes too, and that member is a running acceptor.

Expected: the breaker stays closed. --control makes two changes while a member that is no acceptor runs.
"""
import pathlib
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import start_thread, wait_until

OLD_ID, SPARE_ID, IS_DOWN = 7, get_option('spare', 6), get_option('down', 0)
feeder = Feeder(OLD_ID, 8000, 1, label='moved')
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(OLD_ID) if site != SPARE_ID])
cluster = grid.cluster
grid.start_cluster()
grid.set_inhibit(feeder)
cluster.kill_nodes([OLD_ID, SPARE_ID] if IS_DOWN else [OLD_ID])
grid.silent_sites.add(OLD_ID)
grid.feeders[0] = feeder = Feeder(SPARE_ID, 8000, 1, load_kw=8000, label='moved')
if IS_CONTROL or IS_DOWN or SPARE_ID in cluster.committee:
    cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {OLD_ID},.*|  {OLD_ID};.*)\n', '', text))
    cluster.http.wait_for_stage(0, 'stable')
    time.sleep(2)
    path = cluster.write_file('table.csv', format_feeder_table(grid.feeders).replace(feeder.name, f'feeder-{OLD_ID}-0'))
    reply = cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path, '--base-epoch', 2).text
else:
    reply = cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^.*\bid: {OLD_ID},.*\n', '', text).replace(f'  {OLD_ID};', f'  {SPARE_ID};')).text
if IS_DOWN:
    pathlib.Path(cluster.config_path).write_text(cluster.cli.show_configuration(0))
    cluster.start_nodes([SPARE_ID])
start_thread(grid.run_gateway, SPARE_ID)
time.sleep(8)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
warnings = [line for line in reply.splitlines() if line.startswith('warning')]
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count} warnings={warnings}')
