#!/usr/bin/python3
# Expected failure: OU1
"""With confirmation_count 2, one site holds 80,000 kW alone, which sheds nothing, and crashes. The cluster is later disarmed.

Two other sites then ask for 80,000 kW, and one of them returns to 0 kW. 3 s later the cluster is armed again.
Expected: the output stays at 0 kW, because one running site asks for load, and the hold of a dead site confirms no rise.
--control omits the crashed site's hold.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

HOLD_KW = 80000
cluster = Cluster(size=14, max_faults=2, init_flags=['--confirmation-count', 2])
# max_excluded is 4, so the absence of five sites disarms the cluster, which still decides.
crashed_id, *absent_ids = cluster.list_others(cluster.committee)[:5]
standing_id, ended_id = cluster.committee[:2]
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(crashed_id, 0 if IS_CONTROL else HOLD_KW)
cluster.kill_nodes([crashed_id])
time.sleep(3)
firewall.isolate_nodes(absent_ids)
wait_until(lambda: not cluster.http.get_status(standing_id)['armed'])
time.sleep(3)
for i in (standing_id, ended_id):
    cluster.http.put_confirmed_proposal(i, HOLD_KW)
time.sleep(1)
reply = cluster.http.put_proposal(ended_id, 0)
assert reply.status in (200, 504), f'the proposal of 0 kW got {reply}, expected it to be in force'
time.sleep(3)
assert cluster.http.get_output_kw(standing_id) == 0, 'the output has risen while the cluster was disarmed'
firewall.clear_rules()
outputs_kw = cluster.modbus.list_outputs_kw(standing_id, duration_s=8)
cluster.wait_for_output()
report_result(max(outputs_kw), f'after the repair: expected 0 kW, got {outputs_kw} kW; holds={cluster.http.list_holds(standing_id)}')
