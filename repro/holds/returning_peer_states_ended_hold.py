#!/usr/bin/python3
"""A peer fails during an emergency, and the operator declares its slower backup link.
The holding site later lowers its hold to 0 kW, and goes into maintenance. The peer then returns.
Expected: the output returns to 0 kW after the next emergency (docs/policy.md#holds). --control changes the peer's name instead of its link."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

cluster = Cluster(16, 2)
cluster.start_and_wait_for_output(0)
peer, site, relay_site = 7, 5, 0
assert cluster.modbus.write_proposal_with_retries(site, 80000) == 0
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes([peer])
time.sleep(1)


def edit_configuration(text):
    if IS_CONTROL:
        return text.replace(f'name: controller-{peer},', 'name: renamed,')
    return text.replace(f'{{id: {peer},', f'{{id: {peer}, link: backup,') + 'link_classes:\n  backup: {rate_kbit_s: 128, budget_per_slot: 24}\n'


cluster.cli.apply_edit(relay_site, edit_configuration)
assert cluster.modbus.write_proposal(site, 0) == 0
cluster.wait_for_output(0)
time.sleep(6)
cluster.cli.run_with_address(site, 'maintenance', 'on')
cluster.start_nodes([peer])
cluster.wait_for_output(0, cluster.list_others([site]))
time.sleep(5)

assert cluster.modbus.write_proposal_with_retries(relay_site, 50000) == 0
cluster.wait_for_output(50000, cluster.list_others([site]))
assert cluster.modbus.write_proposal(relay_site, 0) == 0
time.sleep(15)
report_output(cluster, relay_site, 0, '15 s after the only request fell to 0 kW')
