#!/usr/bin/python3
"""Four sites that have never proposed enter maintenance at once and keep running. Three return (--one-returns: one).
Another site then lowers 80,000 kW to 0.
Expected (P6, C9): the output falls to 0 kW. --control omits the site that stays in maintenance."""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.holds import start_with_hold
from harness.script import IS_CONTROL, report_result
from harness.timing import join_threads, start_thread

cluster = Cluster(19, 4)
sites = [11, 15, 2, 7]
source = cluster.list_others(sites)[0]
start_with_hold(cluster, source, 80000)
join_threads([start_thread(lambda i: print(i, cluster.http.send_request(i, 'PUT', '/v1/maintenance')), i) for i in sites[1 if IS_CONTROL else 0:]])
time.sleep(3)
for i in sites[1:2] if '--one-returns' in sys.argv else sites[1:]:
    print(cluster.cli.run_with_address(i, 'maintenance', 'off', check=False))
cluster.http.put_confirmed_proposal(source, 0)
output_kw = cluster.modbus.list_outputs_kw(source, 15)[-1]
print(cluster.http.get_summary(source))
report_result(output_kw != 0, f'expected an output of 0 kW 15 s after the only request was lowered, with all controllers running; got output_kw={output_kw}')
