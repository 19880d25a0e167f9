#!/usr/bin/python3
"""All controllers are killed directly after they have applied a rise. More than max_excluded stay down, so the restarted ones stay disarmed.
Expected (G14, the audit's status-fields): the output that each shows has a known_depth of at least 1. --control restarts nobody."""
from harness import *

cluster = Cluster(12, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
assert cluster.put_proposal(0, 5000, 1)[0] == 200
cluster.wait_for_output(5000)
cluster.kill_nodes(cluster.list_others(cluster.committee) if IS_CONTROL else cluster.ids)
if not IS_CONTROL:
    cluster.start_nodes(cluster.committee)
time.sleep(10)
outputs = [cluster.get_status(i)['output'] for i in cluster.committee]
depths = [output['known_depth'] for output in outputs]
report_result(0 in depths, f'expected known_depth >= 1 after 10 s; got depths={depths} outputs_kw={[output["setpoint_kw"] for output in outputs]}')
