#!/usr/bin/python3
"""A site holds 50,000 kW while another site gets a new source name. The first site restarts, and every declared source writes 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 0 kW. --control omits the new name."""
from hold_cluster import *

cluster = HoldCluster(9, 2, edit_text=lambda text: set_sources(text, 5, '[http, uvls]'))
cluster.write_modbus(8, 50000)
cluster.wait_for_output(50000)
if not IS_CONTROL:
    assert cluster.apply_configuration(0, lambda text: set_sources(text, 2, '[http, feeder_relay]'))[0] == 0
time.sleep(2)
cluster.kill_nodes([8], signal.SIGTERM)
cluster.start_nodes([8])
cluster.wait_for_output(50000)


def write_all_sources(i):
    cluster.write_proposal(i, 0)
    cluster.write_iec104(i, 0)
    cluster.put_proposal(i, 0)


assert cluster.run_cli(0, 'block', 5)[0] == 0
run_in_parallel(write_all_sources, cluster.list_others([5]))
time.sleep(2)
print(cluster.put_proposal(8, 0))
cluster.report_output(0)
