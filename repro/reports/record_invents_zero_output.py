#!/usr/bin/python3
"""A site with a replaced disk is cut off during an event. A read returns no output, so its equipment keeps its load (docs/wiring.md).
Expected: the record does not say that the site output 0 kW.

Usage: BINARY [--control]. The control keeps the disk."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, 70000)
cluster.wait_for_output(70000)
time.sleep(1)
cluster.kill_nodes([6])
if not IS_CONTROL:
    cluster.disks.erase_data([6])
firewall.isolate_nodes([6])
cluster.start_nodes([6])
time.sleep(3)
slot, read_kw = get_slot() - 2, cluster.http.get_output_kw(6)
firewall.clear_rules()
cluster.wait_for_output(70000)
print(cluster.cli.run_command('record', '--config', cluster.config_path, '--at', slot, check=False).stdout)
header, row = cluster.cli.run_with_id(6, 'slots', '--from', slot, '--to', slot, '--format', 'csv').stdout.splitlines()
recorded_kw = dict(zip(header.split(','), row.split(',')))['site_output_kw']
report_result(recorded_kw != ('' if read_kw is None else str(read_kw)), f'site_output_kw={recorded_kw!r} (expected what the read returned: {read_kw})')
