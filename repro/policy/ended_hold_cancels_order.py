#!/usr/bin/python3
"""Under restore_only_on_release, on links that are declared with 50 ms, and without any fault. An operator blocks the site whose hold sheds 80,000 kW,
gets 200, then orders 10,000 kW, and gets 200. Expected (P10, P13): the output falls to 10,000 kW, because no hold remains.
--control waits 3 s between the two. --withdraw lets the source withdraw the hold instead of the block. --steps adds restoration steps.
A stall of the host in the order's slot also keeps the load shed, so the script makes up to three attempts."""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import measure_wait, sleep_until_offset, wait_until

step_flags = ['--restore-step-kw', 40000, '--restore-interval', '250ms'] if '--steps' in sys.argv else []
cluster = Cluster(7, 2, ['--restore-only-on-release', '--delay-ms', 50, *step_flags], clients=HTTP_ONLY_SHORT_TIMEOUT)
site, observer = 6, 0
cluster.start_and_wait_for_output(0)


def run_attempt():
    wait_until(lambda: cluster.http.send_request(observer, 'DELETE', f'/v1/blocked/id:{site}', timeout_s=6).status == 200, 30, 0.1)
    cluster.http.put_confirmed_proposal(site, 80000)
    cluster.wait_for_output(80000)
    sleep_until_offset(20)
    request = (site, 'DELETE', '/v1/proposal') if '--withdraw' in sys.argv else (observer, 'PUT', f'/v1/blocked/id:{site}')
    wait_until(lambda: cluster.http.send_request(*request, timeout_s=6).status == 200, 30, 0.1)
    time.sleep(3 if IS_CONTROL else 0)
    wait_until(lambda: cluster.http.send_request(observer, 'PUT', '/v1/order', {'setpoint_kw': 10000}, timeout_s=8).status == 200, 30, 0.1)
    return measure_wait(lambda: cluster.count_valid(10000), 10) is not None


has_fallen = any(run_attempt() for _ in range(3))
status = cluster.http.get_status(observer)
report_result(not has_fallen, f'expected output_kw=10000 within 10 s; got output={status["output"]} holds={status["holds"]}')
