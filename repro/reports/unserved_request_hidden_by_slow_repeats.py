#!/usr/bin/python3
"""A site is cut off. Its Modbus master asks for 90,000 kW every 3 s, within the proposal lifetime of 5 s, and gets exception 6.
Expected: gridpact_request_unserved_seconds exceeds 5, so that GridpactRequestNotServed fires. The control writes every second."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(2)
firewall.isolate_nodes([0])
time.sleep(4)
highest_s = 0
for index in range(72):
    if index % (4 if IS_CONTROL else 12) == 0:
        assert cluster.modbus.write_proposal(0, 90000) == 6, 'expected exception 6 from the cut-off site'
    time.sleep(0.25)
    highest_s = max(highest_s, cluster.http.get_metric(0, 'gridpact_request_unserved_seconds'))
report_result(highest_s <= 5, f'highest gridpact_request_unserved_seconds in 18 s: expected over 5, got {highest_s}')
