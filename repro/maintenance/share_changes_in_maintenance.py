#!/usr/bin/python3
"""Site 4 enters maintenance with a share of 10,000 kW. A higher order, a load edit, its restart and a release follow.
Expected: its share stays at 10,000 kW until the maintenance ends.

Usage: BINARY [--control]. The control omits the maintenance, and expects the share to follow the output."""
import time

from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until


def record_share() -> None:
    time.sleep(2)
    shares_kw.append(cluster.read_shares()[4])


cluster = LoadCluster()
shares_kw: list[int] = []
cluster.cli.run_with_id(0, 'order', 50000)
cluster.wait_for_output(50000)
cluster.cli.run_with_id(4, 'maintenance', 'off' if IS_CONTROL else 'on')
cluster.cli.run_with_id(0, 'order', 150000)
record_share()
assert cluster.apply_loads([100000] * 4 + [200000]).exit_status == 0
cluster.stop_nodes([4])
cluster.start_nodes([4])
wait_until(lambda: cluster.modbus.read_output(4))
record_share()
cluster.cli.run_with_id(0, 'release')
record_share()
cluster.cli.run_with_id(4, 'maintenance', 'off')
record_share()
expected_kw = [30000, 50000, 0, 0] if IS_CONTROL else [10000, 10000, 10000, 0]
report_result(shares_kw != expected_kw, f'shares_kw={shares_kw}, expected {expected_kw}')
