#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""At bdbd3e2, a site accepts a hold of 60,000 kW while its three replicas are down. Other sites then raise the output, and the site dies.
The cluster is upgraded in one full stop, at which the three replicas return. The other sites write 0 kW.
Expected: the output stays at 60,000 kW or more, because the upgrade keeps the holds. `release --absent` then restores the load.

Usage: BINARY BDBD3E2_BINARY [--control]. The control restarts with bdbd3e2."""
from harness import *

SITE, REPLICAS, OTHER_SITES = 15, [3, 7, 11], [0, 1]
cluster = Cluster(16, 4, binary=BINARIES[1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)


def write_proposal(site, kilowatts):
    wait_until(lambda: cluster.write_modbus_proposal(site, kilowatts) == 0)


cluster.kill_nodes(REPLICAS)
time.sleep(3)
for site, kilowatts in zip([SITE, *OTHER_SITES], (60000, 70000, 80000)):
    write_proposal(site, kilowatts)
    cluster.wait_for_output(kilowatts)
    time.sleep(3)
cluster.kill_nodes([SITE])
time.sleep(3)
cluster.kill_nodes(list(cluster.processes), signal.SIGTERM)
cluster.binary = BINARIES[1 if IS_CONTROL else 0]
cluster.start_nodes([i for i in cluster.ids if i != SITE])
cluster.wait_for_output(80000)
time.sleep(3)
for site in OTHER_SITES:
    write_proposal(site, 0)
time.sleep(8)
has_lost_hold, status = cluster.read_output(0)[0] < 60000, cluster.format_status(0)
cluster.run_checked('release', '--absent', cluster.get_address_flag(0))
cluster.wait_for_output(0)
report_result(has_lost_hold, f'expected output_kw of at least 60000; {status}')
