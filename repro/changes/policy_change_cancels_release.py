#!/usr/bin/python3
"""With restore_only_on_release and steps, a release starts the restoration. The operator enlarges the step, and a source then proposes 0 kW.

Expected (P13: a release lifts the wait "until the output reaches the demand"; after a change, "the fall resumes with the next setpoint or command"): the output reaches 0 kW.
--control: the change edits the depth instead.
"""
from harness import *

cluster = Cluster(7, 1, ['--restore-only-on-release', '--restore-step-kw', '5000', '--restore-interval', '1s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.put_proposal(6, 50000)[0] == 200
cluster.wait_for_output(50000)
cluster.run_checked('release', cluster.get_address_flag(0))
document = cluster.show_configuration(0)
if IS_CONTROL:
    document['depth'] = 3
else:
    document['policy']['restore_step_kw'] = 10000
print(cluster.apply_configuration(0, document))
assert cluster.put_proposal(6, 0)[0] == 200
has_fallen = poll_until(lambda: cluster.has_output(0), 25)
report_result(not has_fallen, f'expected (output_kw, valid)=(0, True) within 25 s of the next setpoint, got {cluster.read_output(0)}')
