#!/usr/bin/python3
"""A site is cut off at 70,000 kW. The output falls to 0 kW, a second site is cut off, and a confirmed hold raises it to 70,000 kW again.
Then the two sites reach only each other.

Expected: the first site restores no load while the cluster sheds it. --control leaves the two sites apart.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result


def replace_partitions(*partitions):
    firewall.replace_rules(*(f'udp {first} {ports} udp {second} != {ports} drop' for ports in map(firewall.format_ports, partitions)
                             for first, second in [('sport', 'dport'), ('dport', 'sport')]))


cluster = Cluster(11, 2)
firewall.create_table()
proposer, *_, peer, victim = cluster.list_others(cluster.committee)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(proposer, 70000)
cluster.wait_for_output(70000)
replace_partitions([victim])
time.sleep(2)
cluster.http.put_confirmed_proposal(proposer, 0)
cluster.wait_for_output(0, cluster.list_others([victim]))
replace_partitions([victim], [peer])
time.sleep(1)
cluster.http.put_confirmed_proposal(proposer, 70000)
cluster.wait_for_output(70000, cluster.list_others([victim, peer]))
if not IS_CONTROL:
    replace_partitions([victim, peer])
trace = cluster.modbus.trace_output(victim, 10)
report_result(any(output and output.kilowatts < 70000 for _, output in trace), f'expected 70000 kW; got (elapsed_ms, output)={trace}')
