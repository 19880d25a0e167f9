#!/usr/bin/python3
"""Acceptors 3 and 4 of 5 are off while an operator blocks a site and orders 50,000 kW. After a power cut, the vote files of acceptors 0 and 1 read as zeros.
Acceptor 2, which has an intact disk, starts 8 s after the others. A master writes 0 kW each second. No disk is an old copy.

Expected (O16, O4, G5): the damage is reported, the cluster waits for acceptor 2, and the order and the block stay.
--control fills the same files with 0x55 instead of 0x00.
"""
import glob
from harness import *

cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(1)
for i in (3, 4):
    cluster.kill_nodes([i], signal.SIGTERM)
time.sleep(1)
cluster.run_checked('block', 5, cluster.get_address_flag(0))
cluster.run_checked('order', 50000, cluster.get_address_flag(0))
time.sleep(2)
cluster.kill_nodes(list(cluster.processes))
for i in (0, 1):
    for path in glob.glob(cluster.get_data_directory(i) + '/votes-*'):
        with open(path, 'r+b') as file:
            file.write((b'\x55' if IS_CONTROL else b'\0') * os.path.getsize(path))
cluster.start_nodes([0, 1, 3, 4, 5, 6])
outputs = set()
for second in range(14):
    if second == 8:
        cluster.start_nodes([2])
    cluster.write_modbus_proposal(6, 0)
    time.sleep(1)
    outputs.add(cluster.read_output(6))
cluster.print_statuses([6])
is_reported, blocked = 'corrupt' in cluster.read_log(0), [site['id'] for site in cluster.get_status(6)['blocked']]
report_result((0, True) in outputs, f'expected (output_kw, valid)=(50000, True), blocked=[5] and is_reported=True, got {cluster.read_output(6)}, blocked={blocked} and is_reported={is_reported}')
