#!/usr/bin/python3
# Runs alone: 500 processes
"""A cluster has grown from 7 to 500 sites by config apply. One of the first 7 sites restarts during an emergency, and is valid again.
Then all requests end. Expected: the output falls within 3 s; docs/policy.md#holds allows 2L+2 slots more than a rise, and L+1 for a crash.
--control creates all 500 sites with init. Needs about 4 cores."""
import time

from harness.scenarios.scale import FINAL_SIZE, PILOT_SIZE, start_grown_cluster, write_concurrently
from harness.script import report_result
from harness.timing import wait_until

cluster = start_grown_cluster()
site, observer = PILOT_SIZE - 1, FINAL_SIZE - 1
write_concurrently(cluster, [observer], 60000)
cluster.wait_for_output(60000)
time.sleep(2)
cluster.stop_nodes([site])
cluster.start_nodes([site])
cluster.wait_for_output(60000, [site])
start = time.time()
write_concurrently(cluster, [observer], 0)
wait_until(lambda: cluster.modbus.read_output(observer).kilowatts == 0 or time.time() > start + 20, 30)
fall_delay_s = time.time() - start
report_result(fall_delay_s > 3, f'expected fall_delay_s<=3, got fall_delay_s={fall_delay_s:.1f}')
