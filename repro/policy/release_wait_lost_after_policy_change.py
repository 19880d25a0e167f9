#!/usr/bin/python3
"""50,000 kW wait for a release, and `config apply` turns restore_only_on_release off. The relay of site 8 writes its usual 0 kW.
Three sites crash, which disarms the cluster. Meanwhile a request of 70,000 kW begins and ends, and no controller applies it. The sites return.
With --resume, the acceptors lose their disks instead, and the operator runs `resume`.
Expected (docs/policy.md: "load that was waiting for a release keeps waiting for it"; a rise that was never applied leaves the restoration as it was): the output stays.

Usage: BINARY [--control] [--resume]. The control has the outage without the request, or keeps the disks."""
import sys
import time

from harness.scenarios.recovery import start_with_load_awaiting_release, wait_for_resume_advice
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster, edited_path = start_with_load_awaiting_release(9, relay_site=8)
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
time.sleep(6)
cluster.wait_for_output(50000)
if '--resume' in sys.argv:
    cluster.stop_nodes()
    cluster.disks.erase_data([] if IS_CONTROL else cluster.committee)
    cluster.start_nodes(cluster.ids)
    if not IS_CONTROL:
        wait_for_resume_advice(cluster, 8)
        cluster.cli.run_with_id(8, 'resume')
else:
    cluster.kill_nodes([5, 6, 7])
    wait_until(lambda: not cluster.http.get_status(8)['armed'])
    time.sleep(1)
    if not IS_CONTROL:
        cluster.http.put_proposal(0, 70000, 8)
    time.sleep(4)
    assert cluster.http.get_output_kw(0) == 50000, 'expected that no controller applies the rise'
    cluster.start_nodes([5, 6, 7])
wait_until(lambda: cluster.http.get_status(8).get('armed'))
print(cluster.modbus.trace_output(8, 6))
report_result(cluster.http.get_output_kw(8) < 50000, cluster.http.format_status(8) + ' without a release (expected output_kw=50000)')
