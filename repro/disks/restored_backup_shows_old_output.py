#!/usr/bin/python3
"""An acceptor and another site are backed up with cp at 0 kW. During an order of 80,000 kW, both stop, are restored to new
files, and start while their links are down.
Expected: each shows 80,000 kW or no output (Modbus register 14 is 0), and never the 0 kW of the backup.
--control keeps their directories."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 2)
sites = [cluster.committee[0], cluster.list_others(cluster.committee)[0]]
cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.stop_nodes(sites)
cluster.disks.back_up_data(sites)
cluster.start_nodes(sites)
cluster.wait_for_output(0)
cluster.cli.run_with_address(sites[0], 'order', 80000)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.stop_nodes(sites)
cluster.disks.restore_data([] if IS_CONTROL else sites)
firewall.isolate_nodes(sites)
cluster.start_nodes(sites)
changes_by_site = {i: cluster.modbus.trace_output(i, 3) for i in sites}
assert all(changes[-1][1] for changes in changes_by_site.values()), f'no Modbus reply: {changes_by_site}'
outputs_kw = {output.kilowatts for changes in changes_by_site.values() for _, output in changes if output and output.has_output}
print(f'voting_problem of the acceptor: {cluster.http.get_status(sites[0])["voting_problem"]}')
report_result(outputs_kw - {80000}, f'expected 80000 kW or no output; (elapsed_ms, (output_kw, valid, armed, has_output)) by site={changes_by_site}')
