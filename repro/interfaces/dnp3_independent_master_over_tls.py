#!/usr/bin/python3
"""Two of dscsystems' dnp3-master connect over mutual TLS, each to one site. Only one site lists their certificate.
Expected: that site's master gets the output's events, and the other one gets nothing. In the control both sites list it."""
import dataclasses
import os

from harness.certificates import issue_certificates
from harness.cluster import Cluster
from harness.dnp3_peers import PollingMaster
from harness.script import IS_CONTROL, report_result
from harness.settings import MODBUS_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(3, 1, clients=dataclasses.replace(MODBUS_OUTPUTS, has_dnp3=True))
os.chdir(cluster.directory)
issue_certificates('station', 'scada')
cluster.node_flags = ['--dnp3-tls-cert=station.crt', '--dnp3-tls-key=station.key', '--dnp3-tls-ca=ca.crt']
cluster.start_nodes([0, 2], flags=['--dnp3-tls-masters=scada'])
cluster.start_nodes([1], flags=['--dnp3-tls-masters=' + ('scada' if IS_CONTROL else 'other')])
cluster.wait_for_output(0)
masters = [PollingMaster(cluster, i, unsolicited=True, poll='1h', tls={'cert': 'scada.crt', 'key': 'scada.key', 'ca': 'ca.crt'})
           for i in (0, 1)]
poll_until(lambda: masters[0].read_points('Analog'), 20)
cluster.modbus.write_confirmed_proposal(2, 70000)
expected = ['70000', '70000' if IS_CONTROL else None]
poll_until(lambda: [master.read_points('Analog').get(0) for master in masters] == expected, 20)
actual = [master.read_points('Analog').get(0) for master in masters]
with open(cluster.get_log_path(1)) as log:
    is_logged = "refused a master's TLS connection" in log.read()
report_result(actual != expected or is_logged == IS_CONTROL, f'outputs: expected {expected}, got {actual}; is_logged={is_logged}')
