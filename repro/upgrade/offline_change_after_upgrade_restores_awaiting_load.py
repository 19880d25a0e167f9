#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03 55b1d67d
"""50,000 kW wait for a release under the old release. Each directory is migrated by a start of its own, so no slot is decided.
`config offline` then turns restore_only_on_release off. A relay then writes its usual 0 kW.
Expected (CHANGELOG.md: turning it off "no longer restores the load that waits for a release"): the output stays until a release.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import wait_until

cluster = Cluster(5, 1, ['--restore-only-on-release'], BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(4, 50000)
cluster.wait_for_output(50000)
cluster.modbus.write_confirmed_proposal(4, 0)
time.sleep(3)
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(0, 'config', 'show').stdout.replace('on_release: true', 'on_release: false'))
cluster.stop_nodes()
cluster.binary = BINARY
for i in cluster.ids:
    cluster.start_nodes([i])
    wait_until(lambda: cluster.http.get_status(i))
    cluster.stop_nodes([i])
cluster.cli.apply_offline(cluster.committee[0], edited_path)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.http.get_status(0).get('armed'))
cluster.modbus.start_cyclic_writes({4: 0})
time.sleep(5)
output_kw, description = cluster.http.get_output_kw(0), cluster.http.format_status(0)
cluster.cli.run_with_id(0, 'release')
cluster.wait_for_output(0)
report_result(output_kw != 50000, description + ' without a release (expected output_kw=50000)')
