#!/usr/bin/python3
"""A site with a replaced disk is cut off during an event. A read returns no output, so its equipment keeps its load (docs/wiring.md).
Expected: the record does not say that the site output 0 kW.

Usage: BINARY [--control]. The control keeps the disk."""
from operator_harness import *

cluster = OperatorCluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.write_accepted_proposal(0, 70000)
cluster.wait_for_output(70000)
time.sleep(1)
cluster.kill_nodes([6])
if not IS_CONTROL:
    cluster.erase_disks([6])
cluster.isolate_nodes([6])
cluster.start_nodes([6])
time.sleep(3)
slot, read_kw = get_slot() - 2, cluster.get_output_kw(6)
cluster.clear_rules()
cluster.wait_for_output(70000)
print(cluster.run_cli('record', '--config', cluster.config_path, '--at', slot).stdout)
header, row = cluster.run_client(6, 'slots', '--from', slot, '--to', slot, '--format', 'csv').stdout.splitlines()
recorded_kw = dict(zip(header.split(','), row.split(',')))['site_output_kw']
report_result(recorded_kw != ('' if read_kw is None else str(read_kw)), f'site_output_kw={recorded_kw!r} (expected what the read returned: {read_kw})')
