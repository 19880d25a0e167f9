#!/usr/bin/python3
# Upgrades from: bdbd3e2 1fb2fd03 55b1d67d
"""An operator's order keeps 60,000 kW shed, and a relay writes its usual 0 kW. The operator follows "Going back" of CHANGELOG.md word for word.
With --awaiting there is no order: the load waits for a release under restore_only_on_release. With --min-hold it is within a minimum hold of 1 h.
Expected (P10, P13; the steps exist so that no load is restored): the output stays.

Usage: BINARY OLD_BINARY [--control] [--awaiting | --min-hold]. The control leaves out step 7."""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, OLD_BINARY, report_result

flags = ['--restore-only-on-release'] if '--awaiting' in sys.argv else ['--min-hold', '1h'] if '--min-hold' in sys.argv else []
cluster = Cluster(7, 1, flags)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(5, 60000) if flags else cluster.cli.run_with_id(0, 'order', 60000)
cluster.wait_for_output(60000)
cluster.modbus.write_confirmed_proposal(5, 0)
time.sleep(3)
noted_kw, noted_order = cluster.http.get_output_kw(0), cluster.http.get_status(0)['order']
assert noted_kw == 60000, f'noted_kw={noted_kw}, expected 60000'
cluster.stop_nodes()
cluster = Cluster(7, 1, flags, OLD_BINARY)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(0, 'order', noted_kw)
for i in cluster.ids:
    cluster.stop_nodes([i])
    cluster.start_nodes([i])
    cluster.wait_for_output(noted_kw)
cluster.modbus.write_confirmed_proposal(5, 0)
# Step 7: no source has requested noted_kw again, so the order of step 5 stays unless the noted one replaces it.
assert bool(noted_order) != bool(flags), f'noted_order={noted_order}, expected one only without a restoration policy'
if not IS_CONTROL and noted_order:
    cluster.cli.run_with_id(0, 'order', noted_order['setpoint_kw'])
time.sleep(5)
report_result(cluster.http.get_output_kw(0) != noted_kw, cluster.http.format_status(0) + f' (expected output_kw={noted_kw})')
