#!/usr/bin/python3
"""No fault. Three sites are added and not started yet, which docs/configuration.md allows. A second change adds a fourth site, which starts.
Expected: the output follows the only request down to 0 kW (docs/policy.md#holds). --control adds the same four sites in one change."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT

SIZE = 16
cluster = Cluster(SIZE, 3, ['--zones', '4', '--sheddable-kw', '10000'])
cluster.start_and_wait_for_output(0)
entries = [f"  - {{id: {i}, name: added-{i}, address: '127.0.0.1:{API_PORT + i}', zone: zone-{i % 4}, sheddable_kw: 10000}}\n" for i in range(SIZE, SIZE + 4)]
for added in [entries] if IS_CONTROL else [entries[:3], entries[3:]]:
    result = cluster.cli.apply_edit(0, lambda text: text + ''.join(added), check=False)
    print(result.text)
    if result.exit_status != 0:
        report_result(False, 'expected a fall or a refusal, got a refusal of the change')
    time.sleep(6)
cluster.start_nodes([SIZE + 3], config_path=cluster.write_file('current.yaml', cluster.cli.show_configuration(0)))
cluster.wait_for_output(0)
time.sleep(3)

assert cluster.modbus.write_proposal_with_retries(1, 50000) == 0
cluster.wait_for_output(50000)
for _ in range(20):
    assert cluster.modbus.write_proposal(1, 0) == 0
    time.sleep(1)
report_output(cluster, 0, 0, '20 s after the only request fell to 0 kW')
