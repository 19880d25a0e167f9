#!/usr/bin/python3
"""With restore_only_on_release and steps, a release starts the restoration. The operator enlarges the step, and a source then proposes 0 kW.

Expected (P13: a release lifts the wait "until the output reaches the demand"; after a change, "the fall resumes with the next setpoint or command"): the output reaches 0 kW.
--control: the change edits the depth instead.
"""
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(7, 1, ['--zones', '7', '--restore-only-on-release', '--restore-step-kw', '5000', '--restore-interval', '1s'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(6, 50000, 100000).status == 200
cluster.wait_for_output(50000)
cluster.cli.run_with_address(0, 'release')
document = cluster.cli.show_document(0)
if IS_CONTROL:
    document['depth'] = 3
else:
    document['policy']['restore_step_kw'] = 10000
print(cluster.cli.apply_document(0, document).text)
assert cluster.http.put_proposal(6, 0, 100000).status == 200
has_fallen = poll_until(lambda: cluster.has_output(0), 25)
report_result(not has_fallen, f'expected (output_kw, valid)=(0, True) within 25 s of the next setpoint, got {cluster.http.get_output(0)}')
