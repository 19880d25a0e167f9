#!/usr/bin/python3
"""A site misses a short fall to 0 kW, returns, and applies 70,000 kW again. It loses power, and then reaches only a peer
that was cut off during the fall.

Expected (G12): it adopts no slot before one that it has applied, so its output stays. --control kills it without a power cut.
"""
import pathlib
import time
import uuid

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result


def replace_partitions(*partitions):
    firewall.replace_rules(*(f'udp {first} {ports} udp {second} != {ports} drop' for ports in map(firewall.format_ports, partitions)
                             for first, second in [('sport', 'dport'), ('dport', 'sport')]))


cluster = Cluster(11, 2)
firewall.create_table()
proposer, *_, peer, victim = cluster.list_others(cluster.committee)
cluster.disks.mount_ext4(victim)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(proposer, 70000)
cluster.wait_for_output(70000)
time.sleep(1)
replace_partitions([victim])
time.sleep(2)
cluster.http.put_confirmed_proposal(proposer, 0)
cluster.wait_for_output(0, cluster.list_others([victim]))
replace_partitions([victim], [peer])
time.sleep(1)
cluster.http.put_confirmed_proposal(proposer, 70000)
cluster.wait_for_output(70000, cluster.list_others([victim, peer]))
replace_partitions([peer])
cluster.wait_for_output(70000, [victim])
applied_slot = cluster.http.get_json(victim, '/v1/output')['output']['slot']
if IS_CONTROL:
    time.sleep(1)
    cluster.kill_nodes([victim])
else:
    cluster.cut_power([victim])
    # The kernel keeps its boot ID here, so the stored one changes instead.
    pathlib.Path(cluster.get_data_directory(victim), 'boot').write_text(f'{uuid.uuid4()}\n')
replace_partitions([victim, peer])
cluster.start_nodes([victim])
trace = cluster.modbus.trace_output(victim, 5)
report_result(any(output and output.has_output and output.kilowatts < 70000 for _, output in trace),
              f'expected 70000 kW of applied_slot={applied_slot}; got {trace} and {cluster.http.get_json(victim, "/v1/output")}')
