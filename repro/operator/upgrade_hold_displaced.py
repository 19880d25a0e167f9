#!/usr/bin/python3
# Upgrades from: b1f4541
"""Upgrade from b1f4541 with a full stop. Sites hold 80,000 and 60,000 kW for an hour, and a third site's Modbus master writes 10,000 kW once per second.
The upgraded controllers start in the order of their ids, 2 per second. Later the site of 80,000 kW is blocked.
Expected: the output falls to the other hold, 60,000 kW.

Usage: BINARY OLD_BINARY [--control] [--committee-last]. The control runs BINARY before the full stop too.
With --committee-last the order is reversed, with 2 s between acceptors: the write is in the first decision."""
from operator_harness import *

MASTER_SITE, OBSERVER, HIGHER_SITE, LOWER_SITE = 28 if '--committee-last' in sys.argv else 1, 2, 3, 22
cluster = OperatorCluster(30, 3, binary=BINARIES[0 if IS_CONTROL else 1])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
for site, kilowatts in [(LOWER_SITE, 60000), (HIGHER_SITE, 80000)]:
    cluster.run_client(site, 'propose', kilowatts, '--slot-count', 14400)
    cluster.wait_for_output(kilowatts)
cluster.start_masters({MASTER_SITE: 10000})
time.sleep(2)
print('before the full stop:', cluster.describe_state(OBSERVER))
cluster.stop_nodes()
cluster.binary = BINARIES[0]
for site in reversed(cluster.ids) if '--committee-last' in sys.argv else cluster.ids:
    cluster.start_nodes([site])
    time.sleep(0.5 if '--committee-last' not in sys.argv else 2 if site in cluster.committee else 0)
cluster.wait_for_output(80000)
time.sleep(3)
print('after the start:', cluster.describe_state(OBSERVER))
cluster.run_client(OBSERVER, 'block', HIGHER_SITE)
time.sleep(4)
print('after the block of 80000 kW:', cluster.describe_state(OBSERVER))
output_kw = cluster.get_output_kw(OBSERVER)
report_result(output_kw != 60000, f'output_kw={output_kw} (expected 60000, the hold that nobody ended)')
