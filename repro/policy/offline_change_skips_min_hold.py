#!/usr/bin/python3
"""A cluster without a restoration policy sheds 50,000 kW. `config offline` sets min_hold_ms to 60,000. After the start, the relay returns to 0 kW.
Expected (P13, docs/policy.md#changes-of-the-configuration): "If there was no restoration policy, the minimum hold counts from the change", so the output stays.

Usage: BINARY [--control]. The control makes the same change with `config apply`, and then the same full stop."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(5, 1)
cluster.start_and_wait_for_output(0)
rise_time = time.time()
cluster.modbus.write_confirmed_proposal(4, 50000)
cluster.wait_for_output(50000)
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(0, 'config', 'show').stdout.replace('min_hold_ms: 0', 'min_hold_ms: 60000'))
if IS_CONTROL:
    cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.apply_offline(0, edited_path)
cluster.start_and_wait_for_output(50000)
assert 'min_hold_ms: 60000' in cluster.cli.run_with_id(0, 'config', 'show').stdout
cluster.modbus.write_confirmed_proposal(4, 0)
time.sleep(8)
output_kw, elapsed_s = cluster.http.get_output_kw(0), time.time() - rise_time
assert elapsed_s < 60
report_result(output_kw != 50000, f'output_kw={output_kw} {elapsed_s:.1f} s after the rise (expected 50000 for 60 s after the change)')
