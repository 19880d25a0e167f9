#!/usr/bin/python3
"""Two acceptors with old disks revert an applied output, although a controller with the current one never stops (6 controllers, t = 1, 5 acceptors).

Two acceptors are down while the other three decide an order of 80,000 kW. Those three go down. Two of them return with older copies of their disks, beside the first two.
  --acceptor-up   the fifth acceptor keeps running, with pauses of 200 ms in each 250 ms for 4 s
  --control       only one disk is old
Expected (G5, "Silence never restores load"): the output stays at 80,000 kW."""
import signal
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, wait_until

cluster = Cluster(6, 1)
absent, restored, current = cluster.committee[:2], cluster.committee[2:4], cluster.committee[4:]
observer = cluster.list_others(cluster.committee)[0]
cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.kill_nodes(absent)
time.sleep(2)
cluster.signal_nodes(restored, signal.SIGSTOP)
cluster.disks.back_up_data(restored)
cluster.signal_nodes(restored, signal.SIGCONT)
time.sleep(2)
wait_until(lambda: cluster.cli.run_with_address(observer, 'order', 80000, check=False).exit_status == 0)
cluster.wait_for_output(80000)
time.sleep(2)
is_acceptor_up = '--acceptor-up' in sys.argv
cluster.kill_nodes(restored + ([] if is_acceptor_up else current))
cluster.disks.restore_data(restored[:1] if IS_CONTROL else restored, is_snapshot=True)
time.sleep(2)
cluster.start_nodes(absent + restored)
for _ in range(16 if is_acceptor_up else 0):
    sleep_until_offset(0)
    cluster.signal_nodes(current, signal.SIGSTOP)
    time.sleep(0.2)
    cluster.signal_nodes(current, signal.SIGCONT)
lowest_kw = min(cluster.modbus.list_outputs_kw(observer, 8))
print(cluster.http.get_summary(observer))
report_result(lowest_kw < 80000, f'expected an output of 80000 kW throughout; got lowest_output_kw={lowest_kw}, valid at 0 kW on {cluster.count_valid(0)} of {len(cluster.processes)} controllers')
