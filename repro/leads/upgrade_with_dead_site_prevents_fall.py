#!/usr/bin/python3
# Upgrades from: b1f4541 1fb2fd03
"""One of 16 controllers of the old release is dead, and a relay at another site holds 60,000 kW. The others are upgraded in one full stop.
The operator then blocks the relay's site.
Expected: the output falls to 0 kW, without a release, because the dead site had no hold.

Usage: BINARY OLD_BINARY [--control]. In the control no controller is dead."""
from harness import *

RELAY_SITE = 0
cluster = Cluster(16, 3, binary=BINARIES[1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
if not IS_CONTROL:
    cluster.kill_nodes([15])
running_ids = list(cluster.processes)
wait_until(lambda: cluster.write_modbus_proposal(RELAY_SITE, 60000) == 0)
cluster.wait_for_output(60000)
cluster.kill_nodes(running_ids, signal.SIGTERM)
cluster.binary = BINARIES[0]
cluster.start_nodes(running_ids)
cluster.wait_for_output(60000)
cluster.run_checked('block', RELAY_SITE, cluster.get_address_flag(1))
has_fallen = poll_until(lambda: cluster.has_output(0, [RELAY_SITE]), 20)
report_result(not has_fallen, f'expected output_kw=0 within 20 s of the block; {cluster.format_status(RELAY_SITE)}')
