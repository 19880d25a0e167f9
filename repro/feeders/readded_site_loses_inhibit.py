#!/usr/bin/python3
"""A crew inhibits a feeder. The site is removed, as after a theft of its controller, and added again with the same
name, feeder, point and feeder id, under the next ID. The operator then orders 7 MW.

Expected: the inhibited breaker stays closed. --control omits the removal and the addition.
"""
import pathlib
import re
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT
from harness.timing import start_thread, wait_until

OLD_ID, NEW_ID = 7, 8
feeder = Feeder(OLD_ID, 8000, 1, label='moved')
grid = Grid(8, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(7)])
cluster = grid.cluster
grid.start_cluster()
grid.set_inhibit(feeder)
if not IS_CONTROL:
    original = cluster.cli.show_configuration(0)
    cluster.kill_nodes([OLD_ID])
    cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {OLD_ID},.*|  {OLD_ID};.*)\n', '', text))
    cluster.http.wait_for_stage(0, 'stable')
    text = re.sub(r'(?m)^epoch: .*', 'epoch: 2', original).replace(f'id: {OLD_ID},', f'id: {NEW_ID},').replace(f'  {OLD_ID};', f'  {NEW_ID};')
    public_key = cluster.cli.run_with_id(NEW_ID, 'key', 'generate').stdout.strip()
    text = re.sub(rf'(id: {NEW_ID},.*public_key: )\w+', lambda match: match[1] + public_key, text)
    path = cluster.write_file('added.yaml', text.replace(f':{API_PORT + OLD_ID}', f':{API_PORT + NEW_ID}'))
    cluster.cli.run_with_address(0, 'config', 'apply', path, '--base-epoch', 2)
    pathlib.Path(cluster.config_path).write_text(cluster.cli.show_configuration(0))
    grid.silent_sites.add(OLD_ID)
    grid.feeders[0] = feeder = Feeder(NEW_ID, 8000, 1, load_kw=8000, label='moved')
    start_thread(grid.run_gateway, NEW_ID)
    cluster.start_nodes([NEW_ID])
    cluster.wait_for_output(0)
    time.sleep(3)
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
