#!/usr/bin/python3
# Upgrades from: b1f4541 1fb2fd03 55b1d67d
"""One of 16 controllers of the old release is dead, and a relay at another site holds 60,000 kW. The others are upgraded in one full stop.
The operator then blocks the relay's site.
Expected: the output falls to 0 kW, without a release, because the dead site had no hold.

Usage: BINARY OLD_BINARY [--control]. In the control no controller is dead."""
from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

RELAY_SITE = 0
cluster = Cluster(16, 3, ['--zones', '16'], binary=OLD_BINARY, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    cluster.kill_nodes([15])
running_ids = list(cluster.processes)
cluster.modbus.write_confirmed_proposal(RELAY_SITE, 60000, timeout_s=20)
cluster.wait_for_output(60000)
cluster.stop_nodes(running_ids)
cluster.binary = BINARY
cluster.start_nodes(running_ids)
cluster.wait_for_output(60000)
cluster.cli.run_with_address(1, 'block', RELAY_SITE)
has_fallen = poll_until(lambda: cluster.has_output(0, [RELAY_SITE]), 20)
report_result(not has_fallen, f'expected output_kw=0 within 20 s of the block; {cluster.http.format_status(RELAY_SITE)}')
