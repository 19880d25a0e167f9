#!/usr/bin/python3
"""A site's link fails in both directions for 3 s, and then recovers only inbound. Its Modbus master writes 80,000 kW every second.
Expected (A3, F3): each write is refused, because the site has not reached a quorum for over 2 s. --control fails only the outbound direction from the start."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT

cluster = Cluster(12, 2)
observer, site = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
time.sleep(3)
firewall.run_nft(f'add chain {firewall.TABLE} outbound {{ type filter hook input priority 1; }}')
firewall.run_nft(f'add rule {firewall.TABLE} outbound udp sport {API_PORT + site} drop')
if not IS_CONTROL:
    firewall.isolate_nodes([site])
time.sleep(3)
firewall.clear_rules()
codes = []
for _ in range(20):
    time.sleep(1)
    codes.append(cluster.modbus.write_proposal(site, 80000))
print(f'exception codes={codes} output_kw={cluster.modbus.read_output(observer).kilowatts} reason={cluster.http.get_status(site)["reason"]!r}')
report_result(0 in codes, f'accepted_count={codes.count(0)} of 20 writes, 4 to 23 s after the last datagram left the site (expected 0)')
