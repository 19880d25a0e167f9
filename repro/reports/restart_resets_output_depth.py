#!/usr/bin/python3
"""All controllers are killed directly after they have applied a rise. More than max_excluded stay down, so the restarted ones stay disarmed.
Expected (G14, the audit's status-fields): the output that each shows has a known_depth of at least 1. --control restarts nobody."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT

cluster = Cluster(12, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_and_wait_for_output(0)
time.sleep(3)
cluster.http.put_confirmed_proposal(0, 5000, 1)
cluster.wait_for_output(5000)
cluster.kill_nodes(cluster.list_others(cluster.committee) if IS_CONTROL else cluster.ids)
if not IS_CONTROL:
    cluster.start_nodes(cluster.committee)
time.sleep(10)
outputs = [cluster.http.get_status(i)['output'] for i in cluster.committee]
depths = [output['known_depth'] for output in outputs]
report_result(0 in depths, f'expected known_depth >= 1 after 10 s; got depths={depths} outputs_kw={[output["setpoint_kw"] for output in outputs]}')
