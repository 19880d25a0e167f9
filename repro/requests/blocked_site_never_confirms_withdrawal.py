#!/usr/bin/python3
"""An operator blocks a site, whose client then withdraws its proposal three times. There is no fault.
Expected (A2, A3): 200 or a refusal, and not 504, which tells the client to repeat the write. --control leaves out the block."""
from harness import *

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site = 3
wait_until(lambda: cluster.put_proposal(site, 80000)[0] == 200)
if not IS_CONTROL:
    assert cluster.run_cli(0, 'block', site)[0] == 0
time.sleep(3)
replies = [cluster.send_request(site, 'DELETE', '/v1/proposal') for _ in range(3)]
report_result(all(status == 504 for status, _ in replies), f'expected a status other than 504, got {replies}')
