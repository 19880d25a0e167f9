#!/usr/bin/python3
"""A blocked site restarts, and its Modbus master writes on connecting, as docs/wiring.md asks.
Expected: every write is refused (docs/policy.md#commands). --control lets the master connect 2 s later."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset

cluster = Cluster(7, 2)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'block', 6)
accepted_count = 0
for _ in range(3):
    time.sleep(2)
    cluster.stop_nodes([6])
    sleep_until_offset(80)
    cluster.start_nodes([6])
    time.sleep(2 if IS_CONTROL else 0)
    for _ in range(30):
        accepted_count += cluster.modbus.write_proposal(6, 80000) == 0
        time.sleep(0.04)
report_result(accepted_count > 0, f'writes accepted by a blocked site: expected 0, got {accepted_count}')
