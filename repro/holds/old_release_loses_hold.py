#!/usr/bin/python3
"""A site with a hold is down with three others, and an operator removes one of those from the configuration.
The trigger is one release at any earlier time, as in step 6 of the commissioning. --control omits it.
Expected: the output stays at 80,000 kW (docs/policy.md#holds)."""
import contextlib
import re
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(24, 4)
group = [15, 22, 0, 11]
site, removed = group[0], group[3]
observer = cluster.list_others(group)[0]
cluster.start_and_wait_for_output(0)
time.sleep(2)
if not IS_CONTROL:
    cluster.cli.run_with_address(observer, 'release')
time.sleep(8)
assert cluster.modbus.write_proposal(observer, 0) == 0 and cluster.modbus.write_proposal_with_retries(site, 80000) == 0
cluster.wait_for_output(80000)
time.sleep(3)
cluster.kill_nodes(group)
time.sleep(3)
print(f'site={site} group={group} removed={removed}; before the change:', cluster.http.get_summary(observer))
with contextlib.suppress(subprocess.TimeoutExpired):
    print('config apply:', cluster.cli.apply_edit(observer, lambda text: re.sub(rf'  - {{id: {removed},.*\n', '', text), timeout_s=15, check=False))
lowest_kw = min(cluster.modbus.list_outputs_kw(observer, 6))
print('after the change:', cluster.http.get_summary(observer))
cluster.start_nodes([i for i in group if i != removed])
time.sleep(6)
print('after the site has returned:', cluster.http.get_summary(observer))
report_result(lowest_kw < 80000, f'expected lowest_output_kw=80000, got lowest_output_kw={lowest_kw}')
