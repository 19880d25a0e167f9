#!/usr/bin/python3
# Upgrades from: b1f4541
"""A cluster of b1f4541 has a test hold in shadow mode. Its file is edited to leave that mode during the upgrade's stop.
Expected: no equipment sees the test load, also after a second start, and the unedited file still starts.

Usage: BINARY OLD_BINARY [--control]. The control does not edit the file."""
import pathlib
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

cluster = Cluster(5, 2, ['--shadow'], binary=OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(1, 70000)
time.sleep(2)
cluster.stop_nodes()
cluster.binary = BINARY
path = pathlib.Path(cluster.config_path)
original_text = path.read_text()
assert 'shadow: true' in original_text, 'expected shadow mode in the cluster file'
path.write_text(original_text if IS_CONTROL else original_text.replace('shadow: true', 'shadow: false'))
highest_kw = 0
for _ in range(2):
    cluster.start_nodes(cluster.ids)
    highest_kw = max([highest_kw] + [output.kilowatts for _, output in cluster.modbus.trace_output(0, 4) if output])
    cluster.stop_nodes([i for i in cluster.ids if cluster.processes[i].poll() is None])
if highest_kw == 0:
    path.write_text(original_text)
    cluster.start_and_wait_for_output(0)
report_result(highest_kw > 0, f'highest_output_kw={highest_kw} at the equipment (expected 0)')
