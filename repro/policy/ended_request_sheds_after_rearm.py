#!/usr/bin/python3
"""More than max_excluded sites are cut off, so the cluster decides but is disarmed. A Modbus master writes 80,000 kW, and 0 kW one second later.
The links return 15 s after that. Expected (P4, P5): no output rises, because the request ended long before. --control omits the write of 80,000 kW."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(12, 1)
source, observer, cut_sites = cluster.committee[0], cluster.committee[1], cluster.list_others(cluster.committee)[:3]
cluster.start_and_wait_for_output(0)
firewall.isolate_nodes(cut_sites)
time.sleep(4)
assert cluster.modbus.read_output(observer).is_armed == 0, 'the observer is armed, expected a disarmed cluster'
if not IS_CONTROL:
    print('exception code of the write of 80000 kW:', cluster.modbus.write_proposal(source, 80000))
for _ in range(15):
    time.sleep(1)
    cluster.modbus.write_proposal(source, 0)
first_slot = get_slot()
firewall.clear_rules()
changes = [(elapsed_ms, output) for elapsed_ms, output in cluster.modbus.trace_output(observer, 5) if output]
assert changes[-1][1].is_valid, f'trace={changes}, expected a valid output at the end'
shedding_sites = [i for i in cluster.ids if any(span.get('output_kw') for span in cluster.http.get_json(i, f'/v1/history?from={first_slot}&to={get_slot()}')['outputs'])]
highest_kw = max(output.kilowatts for _, output in changes)
print(f'sites_that_shed={shedding_sites} trace={changes}')
report_result(highest_kw > 0, f'highest_output_kw={highest_kw}, 14 s after the request ended (expected 0)')
