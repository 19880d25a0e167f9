#!/usr/bin/python3
"""A source withdraws its 80,000 kW proposal on a controller that has been cut off for 4 s, and refuses proposals with 503.
Expected: the withdrawal is refused too, or the hold does not stand after the reply's last_slot."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import get_slot

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
# A hold of 0 kW lets the output fall in refused slots (docs/policy.md#refused-slots).
assert cluster.modbus.write_proposal(1, 0) == 0, 'the proposal of 0 kW was refused'
site, observer = 6, 0
assert cluster.http.put_proposal(site, 80000, 345600).status == 200, 'the proposal of 80000 kW was refused'
cluster.wait_for_output(80000)
time.sleep(2)
if not IS_CONTROL:
    firewall.isolate_nodes([site])
    time.sleep(4)
    print('propose 0:', cluster.cli.run_with_address(site, 'propose', 0, check=False))
result = cluster.cli.run_with_address(site, 'propose', '--withdraw', check=False)
print('propose --withdraw:', (result.exit_status, result.text))
time.sleep(10)
output = cluster.modbus.read_output(observer)
print(f'slot={get_slot()} output={output} holds={cluster.http.list_holds(observer)}')
report_result(result.exit_status == 0 and output.kilowatts != 0, f'expected a refusal or 0 kW 10 s after the withdrawal, got exit_status={result.exit_status} and {output.kilowatts} kW')
