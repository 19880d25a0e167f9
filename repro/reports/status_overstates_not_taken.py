#!/usr/bin/python3
"""Site 4 takes its share of 10,000 kW of an order, and is then partitioned. A second order raises its share to 13,000 kW.
Expected: the status calls nothing NOT TAKEN, and only the rise of 3,000 kW unconfirmed.

Usage: BINARY [--control]. The control partitions no site."""
import time

from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result

cluster = LoadCluster()
cluster.cli.run_with_id(0, 'order', 50000)
time.sleep(3)
if not IS_CONTROL:
    cluster.count_out_node(4)
cluster.cli.run_with_id(0, 'order', 65000)
time.sleep(2)
text, balance = cluster.cli.run_with_id(0, 'status').stdout, cluster.read_balance(0)
print(text)
expected = {} if IS_CONTROL else {'unconfirmed_kw': 3000}
report_result('NOT TAKEN' in text or balance != expected, f'balance={balance}, expected {expected}')
