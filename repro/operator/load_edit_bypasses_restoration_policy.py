#!/usr/bin/python3
"""Under restore_only_on_release, an edit lowers the total load to 20,000 kW, below an order of 70,000 kW.
Expected: the edit is refused, and the shares stay.

Usage: BINARY [--control]. The control lowers the total load to 100,000 kW, which covers the order."""
from operator_harness import *

cluster = LoadCluster('--min-hold', '600s', '--restore-only-on-release')
cluster.run_client(0, 'order', 70000)
result = cluster.apply_loads([20000 if IS_CONTROL else 4000] * 5)
print(result.stdout, result.stderr)
assert result.returncode == 0 or not IS_CONTROL and 'restore 50000 kW' in result.stderr
time.sleep(2)
shed_kw = sum(cluster.read_shares())
report_result(shed_kw != 70000, f'shed_kw={shed_kw} after exit_status={result.returncode}, expected 70000')
