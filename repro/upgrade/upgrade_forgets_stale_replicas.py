#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""At bdbd3e2, a site accepts a hold of 60,000 kW while its three replicas are down. Other sites then raise the output, and the site dies.
The cluster is upgraded in one full stop, at which the three replicas return. The other sites write 0 kW.
Expected: the output stays at 60,000 kW or more, because the upgrade keeps the holds. `release --absent` then restores the load.

Usage: BINARY BDBD3E2_BINARY [--control]. The control restarts with bdbd3e2."""
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS

SITE, REPLICAS, OTHER_SITES = 15, [3, 7, 11], [0, 1]
cluster = Cluster(16, 4, ['--zones', '16'], binary=OLD_BINARY, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(REPLICAS)
time.sleep(3)
for site, kilowatts in zip([SITE, *OTHER_SITES], (60000, 70000, 80000)):
    cluster.modbus.write_confirmed_proposal(site, kilowatts, timeout_s=20)
    cluster.wait_for_output(kilowatts)
    time.sleep(3)
cluster.kill_nodes([SITE])
time.sleep(3)
cluster.stop_nodes()
cluster.binary = OLD_BINARY if IS_CONTROL else BINARY
cluster.start_nodes([i for i in cluster.ids if i != SITE])
cluster.wait_for_output(80000)
time.sleep(3)
for site in OTHER_SITES:
    cluster.modbus.write_confirmed_proposal(site, 0, timeout_s=20)
time.sleep(8)
has_lost_hold, status = cluster.http.get_output(0).kilowatts < 60000, cluster.http.format_status(0)
cluster.cli.run_with_address(0, 'release', '--absent')
cluster.wait_for_output(0)
report_result(has_lost_hold, f'expected output_kw of at least 60000; {status}')
