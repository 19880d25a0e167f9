#!/usr/bin/python3
"""A site holds 50,000 kW while another site gets a new source name. The first site restarts, and every declared source writes 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 0 kW. --control omits the new name."""
import time

from harness.cluster_file import set_sources
from harness.iec104 import send_confirmed_setpoint
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL
from harness.timing import run_in_parallel

cluster = start_policy_cluster(9, 2, edit_text=lambda text: set_sources(text, 5, '[http, uvls]'))
cluster.modbus.write_confirmed_proposal(8, 50000, timeout_s=20)
cluster.wait_for_output(50000)
if not IS_CONTROL:
    cluster.cli.apply_edit(0, lambda text: set_sources(text, 2, '[http, feeder_relay]'))
time.sleep(2)
cluster.stop_nodes([8])
cluster.start_nodes([8])
cluster.wait_for_output(50000)


def write_all_sources(i):
    cluster.modbus.write_proposal(i, 0)
    send_confirmed_setpoint(i, 0)
    cluster.http.put_proposal(i, 0)


cluster.cli.run_with_address(0, 'block', 5)
run_in_parallel(write_all_sources, cluster.list_others([5]))
time.sleep(2)
print(cluster.http.put_proposal(8, 0))
report_output(cluster, 0, 0)
