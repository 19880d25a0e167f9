#!/usr/bin/python3
# Upgrades from: 1fb2fd03 55b1d67d
"""Usage: BINARY OLD_BINARY [--control]. A proposal of 2 s begins and expires while the full stop has disarmed the cluster.
Expected: it is not shed after the upgrade. --control runs BINARY before the full stop too."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import wait_until

cluster = Cluster(10, 1, binary=BINARY if IS_CONTROL else OLD_BINARY)
site, *others = cluster.list_others(cluster.committee)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 0)
cluster.stop_nodes(others[-3:])
wait_until(lambda: not cluster.http.get_status(0)['armed'])
time.sleep(2)
assert cluster.http.put_proposal(site, 50000, 8).status in (200, 504)
time.sleep(12)
assert cluster.http.get_summary(0)['output_kw'] == 0
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.ids)
changes = cluster.modbus.trace_output(0, 12)
wait_until(lambda: cluster.modbus.read_output(0).is_valid)
peak_kw = max(cluster.modbus.read_output(0).kilowatts, *(output.kilowatts for _, output in changes if output))
report_result(peak_kw != 0, f'peak_kw={peak_kw}, expected 0')
