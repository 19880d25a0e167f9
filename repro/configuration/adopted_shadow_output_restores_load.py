#!/usr/bin/python3
"""Site 10 is cut off during an order of 70,000 kW. The cluster enters shadow mode, and then one acceptor is cut off too. The
cluster leaves shadow mode, and orders 70,000 kW again. Seconds later, the two cut-off sites reach each other.
Expected: site 10 keeps 70,000 kW, as the cluster does, because an adopted fall must be current.
--control omits shadow mode, and lowers the order to 0 kW instead."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until


def replace_partitions(*partitions):
    firewall.replace_rules(*(f'udp {first} {ports} udp {second} != {ports} drop' for ports in map(firewall.format_ports, partitions)
                             for first, second in [('sport', 'dport'), ('dport', 'sport')]))


def send_order(kilowatts, ids):
    cluster.cli.run_with_address(0, 'order', kilowatts)
    cluster.wait_for_output(kilowatts, ids)


cluster = Cluster(11, 2)
firewall.create_table()
peer, site = cluster.committee[-1], cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
send_order(70000, cluster.ids)
replace_partitions([site])
time.sleep(2)
if IS_CONTROL:
    send_order(0, [peer])
else:
    cluster.cli.apply_edit(0, lambda text: set_key(text, 'shadow', 'true'))
    cluster.wait_for_output(0, [peer])
replace_partitions([site], [peer])
time.sleep(2)
if not IS_CONTROL:
    cluster.cli.apply_edit(0, lambda text: set_key(text, 'shadow', 'false'))
time.sleep(1)
send_order(70000, cluster.list_others([site, peer]))
time.sleep(3)
replace_partitions([site, peer])
has_fallen = poll_until(lambda: cluster.http.get_output_kw(site) != 70000, 45)
report_result(has_fallen, f'expected 70000 kW, got {cluster.http.format_status(site)}; controller 0 has {cluster.http.get_output_kw(0)} kW')
