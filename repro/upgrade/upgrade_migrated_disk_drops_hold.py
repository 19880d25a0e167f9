#!/usr/bin/python3
# Upgrades from: b1f4541
"""Upgrade from b1f4541 with a full stop while one IEC 104 master holds 80,000 kW. It is the only hold above 0 kW.
The hold's site and another are not started yet. Two further sites crash (t = 4), and the late sites then start with their migrated disks.
Another source of that site, a Modbus master, writes 0 kW. The crashed sites then return with their disks.

Expected (O8, P3, P7): the output stays at 80,000 kW.
Usage: BINARY OLD_BINARY [--one-crash] [--control]. With --one-crash, three of those sites start late, and one crashes.
The control runs BINARY before the full stop too.
"""
import sys
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS, IEC104_PORT
from harness.timing import poll_until, wait_until

cluster = Cluster(16, 4, ['--zones', '16'], binary=BINARY if IS_CONTROL else OLD_BINARY, clients=HTTP_OUTPUTS)
site, late_count = 3, 3 if '--one-crash' in sys.argv else 2
late_sites, crashing_sites = [3, 7, 11, 15][:late_count], [3, 7, 11, 15][late_count:]
cluster.start_nodes([i for i in cluster.ids if i != site])
cluster.start_nodes([site], flags=['--iec104-listen', f'127.0.0.1:{IEC104_PORT + site}'])
wait_until(lambda: cluster.has_output(0))
assert IEC104Master(site).send_setpoint(80000), 'expected a positive confirmation'
wait_until(lambda: cluster.has_output(80000))
time.sleep(3)
cluster.stop_nodes(cluster.ids)

cluster.binary = BINARY
cluster.start_nodes([i for i in cluster.ids if i not in late_sites])
cluster.wait_for_output(80000)
assert cluster.http.put_proposal(0, 0, 100000).status == 200, 'expected HTTP 200 for the proposal'
time.sleep(4)
cluster.kill_nodes(crashing_sites)
time.sleep(2)
cluster.wait_for_output(80000)
cluster.start_nodes(late_sites)
cluster.wait_for_output(80000)
assert cluster.modbus.write_proposal(site, 0) in (0, 11), 'expected the write to be accepted, confirmed or not'
time.sleep(3)
cluster.http.print_statuses([0])
cluster.start_nodes(crashing_sites)
has_fallen = poll_until(lambda: cluster.http.get_output(0) == (0, True), 8)
time.sleep(2)
report_result(has_fallen, f'expected (output_kw, valid)=(80000, True), got {cluster.http.get_output(0)} with all sites running')
