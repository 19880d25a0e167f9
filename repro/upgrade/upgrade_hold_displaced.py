#!/usr/bin/python3
# Upgrades from: b1f4541
"""Upgrade from b1f4541 with a full stop. Sites hold 80,000 and 60,000 kW for an hour, and a third site's Modbus master writes 10,000 kW once per second.
The upgraded controllers start in the order of their ids, 2 per second. Later the site of 80,000 kW is blocked.
Expected: the output falls to the other hold, 60,000 kW.

Usage: BINARY OLD_BINARY [--control] [--committee-last]. The control runs BINARY before the full stop too.
With --committee-last the order is reversed, with 2 s between acceptors: the write is in the first decision."""
import sys
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

MASTER_SITE, OBSERVER, HIGHER_SITE, LOWER_SITE = 28 if '--committee-last' in sys.argv else 1, 2, 3, 22
cluster = Cluster(30, 3, binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
for site, kilowatts in [(LOWER_SITE, 60000), (HIGHER_SITE, 80000)]:
    cluster.cli.run_with_id(site, 'propose', kilowatts, '--slot-count', 14400)
    cluster.wait_for_output(kilowatts)
cluster.modbus.start_cyclic_writes({MASTER_SITE: 10000})
time.sleep(2)
print('before the full stop:', cluster.http.format_status(OBSERVER))
cluster.stop_nodes()
cluster.binary = BINARY
for site in reversed(cluster.ids) if '--committee-last' in sys.argv else cluster.ids:
    cluster.start_nodes([site])
    time.sleep(0.5 if '--committee-last' not in sys.argv else 2 if site in cluster.committee else 0)
cluster.wait_for_output(80000)
time.sleep(3)
print('after the start:', cluster.http.format_status(OBSERVER))
cluster.cli.run_with_id(OBSERVER, 'block', HIGHER_SITE)
time.sleep(4)
print('after the block of 80000 kW:', cluster.http.format_status(OBSERVER))
output_kw = cluster.http.get_output_kw(OBSERVER)
report_result(output_kw != 60000, f'output_kw={output_kw} (expected 60000, the hold that nobody ended)')
