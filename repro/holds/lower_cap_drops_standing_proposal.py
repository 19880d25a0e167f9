#!/usr/bin/python3
"""With confirmation_count 2, site A proposes 80,000 kW for an hour. max_setpoint_kw is lowered to 70,000, and site B proposes 60,000 kW.
Expected: 60,000 kW, because a lower maximum "applies to new proposals and orders" (docs/policy.md). --control lowers it to 90,000."""
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 2, ['--confirmation-count', '2'])
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(1, 80000, 14400).status == 200
time.sleep(2)
maximum_kw = 90000 if IS_CONTROL else 70000
cluster.cli.apply_edit(0, lambda text: re.sub(r'max_setpoint_kw: \d+', f'max_setpoint_kw: {maximum_kw}', text))
time.sleep(1)
assert cluster.http.put_proposal(2, 60000, 14400).status == 200
time.sleep(8)
summary = cluster.http.get_summary(0)
print(summary, 'unserved_request of A:', cluster.http.get_status(1)['unserved_request'])
report_result(summary['output_kw'] != 60000, f'two accepted proposals of at least 60000 kW stand: expected output_kw=60000, got output_kw={summary["output_kw"]}')
