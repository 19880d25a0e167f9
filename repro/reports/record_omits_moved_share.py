#!/usr/bin/python3
"""During an order of 70,000 kW, `config apply` moves all sheddable load to site 1.
Expected: each site's taken_kw in the event report is the highest share that its Modbus registers had.

Usage: BINARY [--control]. The control changes no load."""
import time

from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result

cluster = LoadCluster()
cluster.cli.run_with_id(0, 'order', 70000)
cluster.wait_for_output(70000)
first_shares_kw = cluster.read_shares()
assert IS_CONTROL or cluster.apply_loads([0, 100000, 0, 0, 0]).exit_status == 0
time.sleep(1)
expected_kw = list(map(max, first_shares_kw, cluster.read_shares()))
taken_kw = [site['taken_kw'] for site in cluster.read_event()['sites']]
report_result(taken_kw != expected_kw, f'taken_kw={taken_kw}, expected {expected_kw}')
