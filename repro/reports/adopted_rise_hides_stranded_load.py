#!/usr/bin/python3
"""Site 10 is cut off at 0 kW. Site 9 is cut off during a later order, and reaches only site 10, which adopts its output.
The operator releases the order.
Expected: the balance reports at least the load that both still shed as stranded, or a last share as unknown.
--control also separates the two sites."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

SITE, PEER = 10, 9
cluster = Cluster(11, 2, ['--sheddable-kw', 100000])
firewall.create_table()
cluster.start_and_wait_for_output(0)
time.sleep(8)
firewall.isolate_nodes([SITE])
time.sleep(3)
cluster.cli.run_with_address(0, 'order', 110000)
cluster.wait_for_output(110000, cluster.list_others([SITE]))
time.sleep(3)
firewall.isolate_nodes([PEER])
time.sleep(2)
if not IS_CONTROL:
    ports = firewall.format_ports([SITE, PEER])
    firewall.replace_rules(f'udp sport {ports} udp dport != {ports} drop', f'udp dport {ports} udp sport != {ports} drop')
poll_until(lambda: cluster.modbus.read_share_kw(SITE), 20)
print(cluster.cli.run_with_address(0, 'release').text)
cluster.wait_for_output(0, cluster.list_others([SITE, PEER]))
time.sleep(3)
shed_kw, fleet = sum(map(cluster.modbus.read_share_kw, cluster.ids)), cluster.http.get_json(0, '/v1/fleet')
report_result(fleet['stranded_kw'] < shed_kw and not fleet['unknown_share_count'],
              f'expected stranded_kw={shed_kw}, got {cluster.http.get_status(0)["balance"]}')
