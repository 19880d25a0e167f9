#!/usr/bin/python3
"""A controller boots with its clock 1 h ahead and its uplink still down. Its HTTP source withdraws its earlier proposal, and gets 200.
The uplink and the clock recover. The source then proposes 50,000 kW for 24 h, which is shed for 8 s. Then the controller stops.
Expected: the hold keeps the output at 50,000 kW. The control has the same faults, but withdraws after the recovery."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import get_slot, wait_until
from harness.wall_clock import attach_wall_clock

cluster = Cluster(9, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
site, observer = cluster.list_others(cluster.committee)[-1], cluster.committee[0]
# docs/wiring.md: "Write 0 while the site asks for nothing".
assert cluster.modbus.write_proposal(observer, 0) == 0, 'the proposal of 0 kW was refused'
assert cluster.http.put_proposal(site, 20000, 345600).status == 200, 'the proposal of 20000 kW was refused'
cluster.wait_for_output(20000)
time.sleep(2)
cluster.stop_nodes([site])
firewall.isolate_nodes([site])
cluster.start_nodes([site])
wait_until(lambda: cluster.modbus.read_output(site))
clock = attach_wall_clock(cluster.processes[site])
clock.set_offset(3600)
time.sleep(1)
if not IS_CONTROL:
    print(f'withdrawal in slot {get_slot()}:', cluster.http.send_request(site, 'DELETE', '/v1/proposal'))
time.sleep(2)
clock.set_offset(0)
firewall.clear_rules()
wait_until(lambda: cluster.modbus.read_output(site).is_valid)
if IS_CONTROL:
    cluster.http.send_request(site, 'DELETE', '/v1/proposal')
time.sleep(4)
assert cluster.http.put_proposal(site, 50000, 345600).status == 200, 'the proposal of 50000 kW was refused'
cluster.wait_for_output(50000)
time.sleep(8)
print('holds before the stop:', cluster.http.list_holds(observer))
cluster.stop_nodes([site])
changes = cluster.modbus.trace_output(observer, 4)
print(f'site stopped: valid_at_0_kw={cluster.count_valid(0)} holds={cluster.http.list_holds(observer)} trace={changes}')
cluster.start_nodes([site])
changes += cluster.modbus.trace_output(observer, 4)
lowest_kw = min(output.kilowatts for _, output in changes if output)
report_result(lowest_kw < 50000, f'lowest output: expected 50000 kW, got {lowest_kw} kW; after the return of the site: {cluster.modbus.read_output(observer)}')
