#!/usr/bin/python3
"""Three sites without a load were added and do not run yet (max_excluded = 2). The 5 acceptors lose power. The 2 other controllers keep running,
but their links to the acceptors return 6 s after the acceptors do.

Expected (G21; docs/architecture.md: added sites that never ran do not count toward max_excluded): a later request is shed.
In the control, the links return with the acceptors.
"""
from harness import *

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
document = cluster.show_configuration(0)
for _ in range(3):
    add_entry(document, sheddable_kw=0)
cluster.apply_configuration(0, document)
cluster.wait_until_stable(0)
acceptor_ids = cluster.show_configuration(0)['committee']
cluster.kill_nodes(acceptor_ids)
cluster.isolate_nodes([i for i in range(7) if i not in acceptor_ids])
time.sleep(3)
if IS_CONTROL:
    cluster.clear_rules()
cluster.start_nodes(acceptor_ids)
time.sleep(6)
cluster.clear_rules()
time.sleep(3)
wait_until(lambda: cluster.put_proposal(1, 50000)[0] == 200)
is_shed = poll_until(lambda: cluster.has_output(50000), 30)
cluster.print_statuses([0])
report_result(not is_shed, f'expected (output_kw, valid)=(50000, True) within 30 s of the request, got {cluster.read_output(0)}')
