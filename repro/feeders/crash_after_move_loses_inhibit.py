#!/usr/bin/python3
"""A crew inhibits a feeder. One change removes its site, and gives the feeder, by its id, to a member that has had none
so far. That member crashes after it has stored the new configuration, and before it has stored its inhibits. To get
that state, it is killed before the change, and gets the new configuration file of a peer. The operator then orders 7
MW.

Expected (N845): the breaker stays closed. With --control, the member gets the configuration by catch-up.
"""
import pathlib
import re
import shutil
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

OLD_ID, SPARE_ID, PEER_ID = 7, 6, 5
feeder = Feeder(OLD_ID, 8000, 1, label='moved')
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(SPARE_ID)])
cluster = grid.cluster
grid.start_cluster()
grid.set_inhibit(feeder)
cluster.kill_nodes([OLD_ID, SPARE_ID])
grid.silent_sites.add(OLD_ID)
grid.feeders[0] = feeder = Feeder(SPARE_ID, 8000, 1, load_kw=8000, label='moved')
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^.*\bid: {OLD_ID},.*\n', '', text).replace(f'  {OLD_ID};', f'  {SPARE_ID};'))
cluster.http.wait_for_stage(0, 'stable')
time.sleep(2)
if not IS_CONTROL:
    shutil.copy(pathlib.Path(cluster.get_data_directory(PEER_ID), 'configuration-2'), cluster.get_data_directory(SPARE_ID))
cluster.start_nodes([SPARE_ID])
start_thread(grid.run_gateway, SPARE_ID)
time.sleep(8)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
