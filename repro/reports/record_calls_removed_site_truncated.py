#!/usr/bin/python3
"""A site is removed during an order and keeps running through the release. All stop cleanly. Expected: `record` reads its intact
data directory with exit status 0. --control stops the site before its removal."""
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

SITE = 6
cluster = Cluster(7, 1, ['--sheddable-kw', 10000])
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
cluster.cli.run_with_address(0, 'order', 7000)
time.sleep(2)
cluster.stop_nodes([SITE] if IS_CONTROL else [])
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^  - {{id: {SITE},.*\n', '', text))
time.sleep(12)
cluster.cli.run_with_address(0, 'release')
time.sleep(8)
cluster.stop_nodes()
results = [cluster.cli.run_command('record', '--from', first_slot, *map(cluster.get_data_directory, cluster.ids), check=False)]
report_result(any(result.exit_status for result in results), f'expected exit_status=0, got {[(result.exit_status, result.stderr) for result in results]}')
