#!/usr/bin/python3
"""A site is in maintenance and switched off. All other controllers then restart together, as after a power cut or a full stop. A real Prometheus evaluates the rules.

Expected (O22): an alert about the site is still pending, either GridpactMaintenanceLeftOn or GridpactControllerDown.
Usage: BINARY [--rules=FILE] [--control]. FILE defaults to deploy/alerts.yaml in the working directory. It needs `prometheus` in PATH. --control omits the restart.
"""
from prometheus_server import *

rule_file = next((argument[len('--rules='):] for argument in sys.argv if argument.startswith('--rules=')), os.path.abspath('deploy/alerts.yaml'))
cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
server = PrometheusServer(cluster, rule_file)
cluster.put_proposal(0, 0)
cluster.run_checked('maintenance', 'on', cluster.get_address_flag(6))
time.sleep(12)
cluster.kill_nodes([6], signal.SIGTERM)
time.sleep(5)
assert 'GridpactMaintenanceLeftOn' in server.list_alerts(), 'expected a pending GridpactMaintenanceLeftOn before the restart'
if not IS_CONTROL:
    cluster.kill_nodes(range(6))
    cluster.start_nodes(range(6))
cluster.wait_for_output(0)
time.sleep(8)
alerts = server.list_alerts()
report_result(not {'GridpactMaintenanceLeftOn', 'GridpactControllerDown'} & set(alerts),
              f"expected GridpactMaintenanceLeftOn or GridpactControllerDown, got alerts={alerts} and in_maintenance={cluster.get_status(0)['in_maintenance']}")
