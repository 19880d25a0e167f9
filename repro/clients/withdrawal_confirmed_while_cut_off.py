#!/usr/bin/python3
"""A source withdraws its 80,000 kW proposal on a controller that has been cut off for 4 s, and refuses proposals with 503.
Expected: the withdrawal is refused too, or the hold does not stand after the reply's last_slot."""
from harness import *

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
# A hold of 0 kW lets the output fall in refused slots (docs/policy.md#refused-slots).
assert cluster.write_proposal(1, 0) == 0, 'the proposal of 0 kW was refused'
site, observer = 6, 0
assert cluster.put_proposal(site, 80000, 345600)[0] == 200, 'the proposal of 80000 kW was refused'
cluster.wait_for_output(80000)
time.sleep(2)
if not IS_CONTROL:
    cluster.isolate_nodes([site])
    time.sleep(4)
    print('propose 0:', cluster.run_cli(site, 'propose', 0))
exit_status, text = cluster.run_cli(site, 'propose', '--withdraw')
print('propose --withdraw:', (exit_status, text))
time.sleep(10)
output = cluster.read_output(observer)
print(f'slot={get_slot()} output={output} holds={cluster.list_holds(observer)}')
report_result(exit_status == 0 and output[0] != 0, f'expected a refusal or 0 kW 10 s after the withdrawal, got exit_status={exit_status} and {output[0]} kW')
