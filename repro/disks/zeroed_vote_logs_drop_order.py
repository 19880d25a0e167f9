#!/usr/bin/python3
"""Acceptors 3 and 4 of 5 are off while an operator blocks a site and orders 50,000 kW. After a power cut, the vote files of acceptors 0 and 1 read as zeros.
Acceptor 2, which has an intact disk, starts 8 s after the others. A master writes 0 kW each second. No disk is an old copy.

Expected (O16, O4, G5): the damage is reported, the cluster waits for acceptor 2, and the order and the block stay.
--control fills the same files with 0x55 instead of 0x00.
"""
import glob
import os

from harness.cluster import Cluster
from harness.scenarios.recovery import decide_commands_without_two_acceptors, start_with_late_acceptor
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
decide_commands_without_two_acceptors(cluster)
cluster.kill_nodes()
for i in (0, 1):
    for path in glob.glob(cluster.get_data_directory(i) + '/votes-*'):
        with open(path, 'r+b') as file:
            file.write((b'\x55' if IS_CONTROL else b'\0') * os.path.getsize(path))
outputs = start_with_late_acceptor(cluster)
cluster.http.print_statuses([6])
is_reported, blocked = 'corrupt' in cluster.read_log(0), [site['id'] for site in cluster.http.get_status(6)['blocked']]
report_result((0, True) in outputs, f'expected (output_kw, valid)=(50000, True), blocked=[5] and is_reported=True, got {cluster.http.get_output(6)}, blocked={blocked} and is_reported={is_reported}')
