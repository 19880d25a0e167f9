#!/usr/bin/python3
"""An operator blocks a site, whose client then withdraws its proposal three times. There is no fault.
Expected (A2, A3): 200 or a refusal, and not 504, which tells the client to repeat the write. --control leaves out the block."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 2)
cluster.start_and_wait_for_output(0)
site = 3
cluster.http.put_confirmed_proposal(site, 80000)
if not IS_CONTROL:
    cluster.cli.run_with_address(0, 'block', site)
time.sleep(3)
replies = [cluster.http.send_request(site, 'DELETE', '/v1/proposal') for _ in range(3)]
report_result(all(status == 504 for status, _ in replies), f'expected a status other than 504, got {replies}')
