#!/usr/bin/python3
"""Each of 24 sites has one writing client: the even ones over Modbus, the odd ones over HTTP. They request different
values, and 6 s later all controllers restart. Every client then writes 0 kW, every second.
Expected: the output falls to 0 kW within 20 s, because each source that has ever written has written again.
--control lets all sites use Modbus."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, run_in_parallel

cluster = Cluster(24, 2)


def uses_modbus(i: int) -> bool:
    return IS_CONTROL or i % 2 == 0


def request_load(i: int) -> None:
    if uses_modbus(i):
        cluster.modbus.write_confirmed_proposal(i, 10000 + 1000 * i)
    else:
        cluster.http.put_confirmed_proposal(i, 10000 + 1000 * i)


def write_zero(i: int) -> None:
    if uses_modbus(i):
        cluster.modbus.write_proposal(i, 0)
    else:
        cluster.http.put_proposal(i, 0)


def write_zeros_and_check_output() -> bool:
    run_in_parallel(write_zero, cluster.ids)
    return cluster.has_output(0)


highest_kw = 10000 + 1000 * cluster.ids[-1]
cluster.start_and_wait_for_output(0)
time.sleep(3)
run_in_parallel(request_load, cluster.ids)
cluster.wait_for_output(highest_kw)
time.sleep(6)
cluster.kill_nodes()
cluster.start_and_wait_for_output(highest_kw)
time.sleep(2)
is_restored = poll_until(write_zeros_and_check_output, 20, 1)
status = cluster.http.get_status(0)
report_result(not is_restored, f'expected 0 kW, got {status["output"]["setpoint_kw"]} kW; '
              f'bounds by site={ {bound["site"]["id"]: bound["setpoint_kw"] for bound in status["bounds"]} }')
