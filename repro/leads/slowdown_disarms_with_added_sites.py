#!/usr/bin/python3
"""Three sites without a load were added and do not run yet (max_excluded = 2). All links then have 60 ms of additional delay for 5 s, three times. Nothing restarts, and no datagram is lost.

Expected (G21, G26, C4; docs/architecture.md: added sites count toward max_excluded only "after a restart of the whole cluster"): a later request is shed.
--control: the delay is omitted.
"""
from network import *

network = Network()
cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
document = cluster.show_configuration(0)
for _ in range(3):
    add_entry(document, sheddable_kw=0)
exit_status, text = cluster.try_configuration(0, document)
if exit_status != 0:
    report_result(False, 'expected a refusal or a valid output, got ' + text.splitlines()[-1])
cluster.wait_until_stable(0)
for _ in range(3):
    network.set_rules([] if IS_CONTROL else [{'delay_ms': 60}])
    time.sleep(5)
    network.set_rules([])
    time.sleep(8.1)
assert cluster.put_proposal(1, 50000)[0] == 200, 'expected HTTP 200 for the proposal'
is_shed = poll_until(lambda: cluster.has_output(50000), 30)
cluster.print_statuses([0])
report_result(not is_shed, f'expected (output_kw, valid)=(50000, True) within 30 s of the request, got {cluster.read_output(0)}')
