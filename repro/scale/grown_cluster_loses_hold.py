#!/usr/bin/python3
# Runs alone: 500 processes
"""A cluster has grown from 7 to 500 sites by config apply. In an emergency every site writes a request. One of the first 7 sites writes
50,000 kW, and crashes 4 s later. Then all other requests end. Expected: the output stays at 50,000 kW, because an accepted write
is protected (docs/guarantees.md#requests). --control creates all 500 sites with init. Needs about 4 cores."""
import time

from harness.scenarios.scale import FINAL_SIZE, PILOT_SIZE, count_outputs, start_grown_cluster, write_concurrently
from harness.script import report_result
from harness.timing import wait_until

CRASH_DELAY_S = 4
cluster = start_grown_cluster()
site, observer = PILOT_SIZE - 1, FINAL_SIZE - 1
others = cluster.list_others([site])
write_concurrently(cluster, [site], 0)
time.sleep(2)
write_concurrently(cluster, others, 60000)
time.sleep(1)
write_concurrently(cluster, [site], 50000)
time.sleep(CRASH_DELAY_S)
summary = cluster.http.get_summary(site)
assert summary['valid'] and summary['output_kw'] == 60000 and not summary['unlisted'], f'status before the crash: {summary}'
cluster.kill_nodes([site])
time.sleep(2)
write_concurrently(cluster, others, 0)
wait_until(lambda: cluster.modbus.read_output(observer).kilowatts < 60000)
lowest_kw = min(cluster.modbus.list_outputs_kw(observer, 4))
print('outputs as (kW, valid, armed, has_output):', count_outputs(cluster))
report_result(lowest_kw < 50000, f'site={site} crashed {CRASH_DELAY_S} s after its accepted write: expected output_kw=50000, got output_kw={lowest_kw}')
