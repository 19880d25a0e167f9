#!/usr/bin/python3
"""A source withdraws its 80,000 kW proposal in the last slot of its controller's graceful shutdown (SIGTERM).
Expected: the withdrawal is refused (503, no reply), or the hold ends. The control withdraws just before SIGTERM."""
from harness import *

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
# A hold of 0 kW lets the output fall in refused slots (docs/policy.md#refused-slots).
assert cluster.write_proposal(1, 0) == 0, 'the proposal of 0 kW was refused'
site, observer, lost_count, delays_s = 6, 0, 0, (0.65, 0.85, 0.92)
for delay_s in delays_s:
    assert cluster.put_proposal(site, 80000, 345600)[0] == 200, 'the proposal of 80000 kW was refused'
    cluster.wait_for_output(80000)
    time.sleep(3)
    sleep_until_offset(20)
    if not IS_CONTROL:
        cluster.signal_nodes([site], signal.SIGTERM)
        time.sleep(delay_s)
    status, reply = cluster.send_request(site, 'DELETE', '/v1/proposal')
    if IS_CONTROL:
        cluster.signal_nodes([site], signal.SIGTERM)
    exit_status = cluster.processes.pop(site).wait()
    cluster.start_nodes([site])
    wait_until(lambda: (cluster.read_output(site) or (0, 0))[1])
    time.sleep(6)
    output = cluster.read_output(observer)
    print(f'delay_s={delay_s}: status={status} reply={reply} exit_status={exit_status}; slot={get_slot()} output={output} holds={cluster.list_holds(observer)}')
    lost_count += status == 200 and output[0] != 0
print(cluster.run_cli(site, 'audit', '--last', 1)[1])
report_result(lost_count > 0, f'confirmed withdrawals whose 80000 kW are still shed 6 s after the restart: expected 0, got {lost_count} of {len(delays_s)}')
