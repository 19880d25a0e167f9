#!/usr/bin/python3
"""Site 5 has a confirmed hold of 50,000 kW. After a clean stop, `config offline` raises confirmation_count from 1 to 2. The acceptors' disks are replaced
before the start, and the operator runs `resume`. Two other relays write their usual 0 kW.
Expected (P3, docs/policy.md: "Load that is already shed stays while as many sites hold it as confirmed it"): the output stays.

Usage: BINARY [--control]. The control keeps the disks."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result

cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(5, 50000)
cluster.wait_for_output(50000)
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(0, 'config', 'show').stdout.replace('confirmation_count: 1', 'confirmation_count: 2'))
cluster.stop_nodes()
cluster.cli.apply_offline(0, edited_path)
start_and_resume(cluster, 8, keeps_disks=IS_CONTROL)
cluster.wait_for_output(50000)
cluster.modbus.start_cyclic_writes({7: 0, 8: 0})
time.sleep(6)
report_result(cluster.http.get_output_kw(8) != 50000, cluster.http.format_status(8) + ' (expected output_kw=50000)')
