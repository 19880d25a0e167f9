#!/usr/bin/python3
# Expected failure: OU1
"""While the cluster is disarmed, one site asks for 100,000 kW and six others for 10,000 kW, in the same slot.

One of the six crashes. All running sites then propose 0 kW, and 3 s later the cluster is armed again.
Expected: the output rises to at most 10,000 kW, the hold of the crashed site. A request that began and ended in an outage
sheds nothing, and a rounded bound never sheds more. --control has only two other writers, so that nothing is rounded.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import run_in_parallel, sleep_until_offset, wait_until

HIGH_KW, LOW_KW = 100000, 10000
cluster = Cluster(size=14, max_faults=2)
# max_excluded is 4, so the absence of five sites disarms the cluster, which still decides.
absent_ids = cluster.list_others(cluster.committee)[:5]
writer_ids = cluster.committee[:3 if IS_CONTROL else 7]
high_id, crashed_id = writer_ids[0], writer_ids[-1]
firewall.create_table()
cluster.start_and_wait_for_output(0)
firewall.isolate_nodes(absent_ids)
wait_until(lambda: not cluster.http.get_status(high_id)['armed'])
time.sleep(3)
sleep_until_offset(30)
run_in_parallel(lambda i: cluster.modbus.write_confirmed_proposal(i, HIGH_KW if i == high_id else LOW_KW), writer_ids)
cluster.kill_nodes([crashed_id])
time.sleep(2)
for i in writer_ids[:-1]:
    cluster.modbus.write_confirmed_proposal(i, 0)
time.sleep(3)
assert cluster.http.get_output_kw(high_id) == 0, 'the output has risen while the cluster was disarmed'
firewall.clear_rules()
outputs_kw = cluster.modbus.list_outputs_kw(high_id, duration_s=10)
cluster.wait_for_output()
report_result(max(outputs_kw) > LOW_KW, f'after the repair: expected at most {LOW_KW} kW, got {outputs_kw} kW; {cluster.http.format_status(high_id)}')
