#!/usr/bin/python3
"""An IEC 104 master proposes 50,000 kW. An operator releases it through another controller. The master sends it once more, which sheds again.
Expected: the site's audit log has both requests. The control releases through the master's own controller."""
from harness import *

cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
master = IEC104Master(0)
assert master.send_setpoint(50000)
cluster.wait_for_output(50000)
assert cluster.run_cli(0 if IS_CONTROL else 3, 'release')[0] == 0
cluster.wait_for_output(0)
time.sleep(3)
assert master.send_setpoint(50000)
cluster.wait_for_output(50000)
entry_count = sum(entry.get('setpoint_kw') == 50000 for entry in cluster.get_json(0, '/v1/audit')['entries'])
report_result(entry_count != 2, f'audited requests of 50000 kW: expected 2, got {entry_count}')
