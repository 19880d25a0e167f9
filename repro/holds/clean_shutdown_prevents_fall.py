#!/usr/bin/python3
"""Four sites that have never proposed get SIGTERM at once (19 controllers, t = 4). Three start again with their disks.
Another site then lowers 80,000 kW to 0. Expected (docs/policy.md#holds): the output falls to 0 kW. --control uses SIGKILL."""
import signal
import time

from harness.cluster import Cluster
from harness.scenarios.holds import start_with_hold
from harness.script import IS_CONTROL, report_result

cluster = Cluster(19, 4)
sites = [11, 15, 2, 7]
source = cluster.list_others(sites)[0]
start_with_hold(cluster, source, 80000)
cluster.kill_nodes(sites, signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
time.sleep(3)
cluster.start_nodes(sites[1:])
cluster.wait_for_output(80000)
cluster.http.put_confirmed_proposal(source, 0)
output_kw = cluster.modbus.list_outputs_kw(source, 15)[-1]
print(cluster.http.get_summary(source))
report_result(output_kw != 0, f'expected an output of 0 kW 15 s after the only request was lowered, with one controller down; got output_kw={output_kw}')
