#!/usr/bin/python3
"""Four of 11 sites crash, which is more than max_excluded, and a relay asks for 50,000 kW.

Expected: the outputs are held, and the status names a command, after which the running sites shed. --control crashes only one site.
"""
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(size=11, max_faults=1)
cluster.start_and_wait_for_output(0)
committee = cluster.cli.show_document(0)['committee']
lost = [site for site in range(11) if site not in committee][:1 if IS_CONTROL else 4]
running = [site for site in range(11) if site not in lost]
cluster.kill_nodes(lost)
time.sleep(3)
cluster.http.put_proposal(running[0], 50000)
time.sleep(2)
if not IS_CONTROL:
    status = cluster.http.get_status(running[0])
    assert not status['armed'] and status['output']['setpoint_kw'] == 0, status
    cluster.cli.run_with_address(running[0], *re.search(r'`gridpact ([^`]+)`', status['reason'])[1].split())
    time.sleep(3)
outputs = [cluster.http.get_status(site)['output'] for site in running]
report_result(any(output['setpoint_kw'] != 50000 or not output['valid'] for output in outputs), f'expected a valid 50000 kW, got {outputs}')
