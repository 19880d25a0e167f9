#!/usr/bin/python3
"""50,000 kW wait for a release, and `config apply` turns restore_only_on_release off. The relay of site 8 writes its usual 0 kW.
Three sites crash, which disarms the cluster. Meanwhile a request of 70,000 kW begins and ends unapplied.
The sites return, and the output stays at 50,000 kW. Later the acceptors lose their disks, and the operator runs `resume`.
Expected (CHANGELOG.md: "`resume` also keeps a wait for a release"): the output stays.

Usage: BINARY [--control]. The control leaves out the request of 70,000 kW."""
import time

from harness.scenarios.recovery import start_and_resume, start_with_load_awaiting_release
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster, edited_path = start_with_load_awaiting_release(9, relay_site=8)
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
time.sleep(6)
cluster.kill_nodes([5, 6, 7])
wait_until(lambda: not cluster.http.get_status(8)['armed'])
time.sleep(1)
if not IS_CONTROL:
    cluster.http.put_proposal(0, 70000, 8)
time.sleep(4)
cluster.start_nodes([5, 6, 7])
time.sleep(6)
cluster.wait_for_output(50000)
cluster.stop_nodes()
start_and_resume(cluster, 8)
wait_until(lambda: cluster.http.get_status(8).get('armed'))
print(cluster.modbus.trace_output(8, 6))
report_result(cluster.http.get_output_kw(8) != 50000, cluster.http.format_status(8) + ' without a release (expected output_kw=50000)')
