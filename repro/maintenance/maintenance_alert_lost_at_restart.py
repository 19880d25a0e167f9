#!/usr/bin/python3
"""A site is in maintenance and switched off. All other controllers then restart together, as after a power cut or a full stop. A real Prometheus evaluates the rules.

Expected (O22): an alert about the site is still pending, either GridpactMaintenanceLeftOn or GridpactControllerDown.
Usage: BINARY [--rules=FILE] [--control]. FILE defaults to deploy/alerts.yaml in the working directory. It needs `prometheus` in PATH. --control omits the restart.
"""
import os
import sys
import time

from harness.cluster import Cluster
from harness.prometheus import PrometheusServer
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

rule_file = next((argument[len('--rules='):] for argument in sys.argv if argument.startswith('--rules=')), os.path.abspath('deploy/alerts.yaml'))
cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
server = PrometheusServer(cluster, rule_file)
cluster.http.put_proposal(0, 0, 100000)
cluster.cli.run_with_address(6, 'maintenance', 'on')
time.sleep(12)
cluster.stop_nodes([6])
time.sleep(5)
assert 'GridpactMaintenanceLeftOn' in server.list_alerts(), 'expected a pending GridpactMaintenanceLeftOn before the restart'
if not IS_CONTROL:
    cluster.kill_nodes(range(6))
    cluster.start_nodes(range(6))
cluster.wait_for_output(0)
time.sleep(8)
alerts = server.list_alerts()
report_result(not {'GridpactMaintenanceLeftOn', 'GridpactControllerDown'} & set(alerts),
              f"expected GridpactMaintenanceLeftOn or GridpactControllerDown, got alerts={alerts} and in_maintenance={cluster.http.get_status(0)['in_maintenance']}")
