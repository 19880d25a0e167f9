#!/usr/bin/python3
"""An IEC 104 master proposes 50,000 kW. An operator releases it through another controller. The master sends it once more, which sheds again.
Expected: the site's audit log has both requests. The control releases through the master's own controller."""
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
master = IEC104Master(0)
assert master.send_setpoint(50000)
cluster.wait_for_output(50000)
cluster.cli.run_with_address(0 if IS_CONTROL else 3, 'release')
cluster.wait_for_output(0)
time.sleep(3)
assert master.send_setpoint(50000)
cluster.wait_for_output(50000)
entry_count = sum(entry.get('setpoint_kw') == 50000 for entry in cluster.http.get_json(0, '/v1/audit')['entries'])
report_result(entry_count != 2, f'audited requests of 50000 kW: expected 2, got {entry_count}')
