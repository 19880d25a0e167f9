#!/usr/bin/python3
"""Under restore_only_on_release, an edit lowers the total load to 20,000 kW, below an order of 70,000 kW.
Expected: the edit is refused, and the shares stay.

Usage: BINARY [--control]. The control lowers the total load to 100,000 kW, which covers the order."""
import time

from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result

cluster = LoadCluster('--min-hold', '600s', '--restore-only-on-release')
cluster.cli.run_with_id(0, 'order', 70000)
result = cluster.apply_loads([20000 if IS_CONTROL else 4000] * 5)
print(result.stdout, result.stderr)
assert result.exit_status == 0 or not IS_CONTROL and 'restore 50000 kW' in result.stderr
time.sleep(2)
shed_kw = sum(cluster.read_shares())
report_result(shed_kw != 70000, f'shed_kw={shed_kw} after exit_status={result.exit_status}, expected 70000')
