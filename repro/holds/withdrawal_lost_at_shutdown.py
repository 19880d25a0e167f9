#!/usr/bin/python3
"""A source withdraws its 80,000 kW proposal in the last slot of its controller's graceful shutdown (SIGTERM).
Expected: the withdrawal is refused (503, no reply), or the hold ends. The control withdraws just before SIGTERM."""
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import get_slot, sleep_until_offset

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
# A hold of 0 kW lets the output fall in refused slots (docs/policy.md#refused-slots).
assert cluster.modbus.write_proposal(1, 0) == 0, 'the proposal of 0 kW was refused'
site, observer, lost_count, delays_s = 6, 0, 0, (0.65, 0.85, 0.92)
for delay_s in delays_s:
    assert cluster.http.put_proposal(site, 80000, 345600).status == 200, 'the proposal of 80000 kW was refused'
    cluster.wait_for_output(80000)
    time.sleep(3)
    sleep_until_offset(20)
    if not IS_CONTROL:
        cluster.signal_nodes([site], signal.SIGTERM)
        time.sleep(delay_s)
    status, reply = cluster.http.send_request(site, 'DELETE', '/v1/proposal')
    if IS_CONTROL:
        cluster.signal_nodes([site], signal.SIGTERM)
    exit_status = cluster.processes.pop(site).wait()
    cluster.start_nodes([site])
    cluster.wait_for_output(ids=[site])
    time.sleep(6)
    output = cluster.modbus.read_output(observer)
    print(f'delay_s={delay_s}: status={status} reply={reply} exit_status={exit_status}; slot={get_slot()} output={output} holds={cluster.http.list_holds(observer)}')
    lost_count += status == 200 and output.kilowatts != 0
print(cluster.cli.run_with_address(site, 'audit', '--last', 1, check=False).text)
if not lost_count:
    cluster.http.wait_until(lambda: cluster.http.send_request(site, 'DELETE', '/v1/proposal').status == 200)
    cluster.wait_for_output(0)
report_result(lost_count > 0, f'confirmed withdrawals whose 80000 kW are still shed 6 s after the restart: expected 0, got {lost_count} of {len(delays_s)}')
