#!/usr/bin/python3
"""Site 6 is cut off while an operator orders 70,000 kW. All acceptors then fail, and site 6 adopts that output from site 5.
Site 5 fails too. The acceptors return with empty disks, and the operator runs `resume`.
Expected: the output stays at 70,000 kW, which the running site 6 shows and has stored.
--control does not cut off site 6, so it applies the order instead of adopting it. --restart=1 restarts site 6 before `resume`."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.recovery import wait_for_resume_advice
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

cluster = Cluster(7, 1)
firewall.create_table()
peer, survivor = cluster.list_others(cluster.committee)
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    firewall.isolate_nodes([survivor])
time.sleep(2)
cluster.cli.run_with_address(0, 'order', 70000)
cluster.wait_for_output(70000, cluster.list_others([survivor]))
time.sleep(1)
cluster.kill_nodes(cluster.committee)
time.sleep(2)
firewall.clear_rules()
wait_until(lambda: cluster.http.get_output_kw(survivor) == 70000, 20)
time.sleep(6)
cluster.kill_nodes([peer])
if get_option('restart', 0):
    cluster.stop_nodes([survivor])
    cluster.start_nodes([survivor])
cluster.disks.erase_data(cluster.committee)
cluster.start_nodes(cluster.committee)
wait_for_resume_advice(cluster, 0)
assert cluster.http.get_output_kw(survivor) == 70000, cluster.http.format_status(survivor)
cluster.cli.run_with_id(0, 'resume')
cluster.wait_for_output()
lowest_kw = min(cluster.modbus.list_outputs_kw(survivor, 3))
report_result(lowest_kw != 70000, f'after resume: expected 70000 kW, got {cluster.http.format_status(survivor)}')
