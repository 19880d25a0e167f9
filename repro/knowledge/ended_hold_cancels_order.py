#!/usr/bin/python3
"""Under restore_only_on_release, on links that are declared with 50 ms, and without any fault. An operator blocks the site whose hold sheds 80,000 kW,
gets 200, then orders 10,000 kW, and gets 200. Expected (P10, P13): the output falls to 10,000 kW, because no hold remains.
--control waits 3 s between the two. --withdraw lets the source withdraw the hold instead of the block. --steps adds restoration steps.
A stall of the host in the order's slot also keeps the load shed, so the script makes up to three attempts."""
from harness import *

step_flags = ['--restore-step-kw', 40000, '--restore-interval', '250ms'] if '--steps' in sys.argv else []
cluster = Cluster(7, 2, ['--restore-only-on-release', '--delay-ms', 50, *step_flags])
site, observer = 6, 0
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)


def run_attempt():
    wait_until(lambda: cluster.send_request(observer, 'DELETE', f'/v1/blocked/id:{site}', timeout_s=6)[0] == 200)
    wait_until(lambda: cluster.put_proposal(site, 80000)[0] == 200)
    cluster.wait_for_output(80000)
    sleep_until_offset(20)
    request = (site, 'DELETE', '/v1/proposal') if '--withdraw' in sys.argv else (observer, 'PUT', f'/v1/blocked/id:{site}')
    wait_until(lambda: cluster.send_request(*request, timeout_s=6)[0] == 200)
    time.sleep(3 if IS_CONTROL else 0)
    wait_until(lambda: cluster.send_request(observer, 'PUT', '/v1/order', {'setpoint_kw': 10000}, timeout_s=8)[0] == 200)
    return measure_wait(lambda: cluster.list_valid(10000), 10) is not None


has_fallen = any(run_attempt() for _ in range(3))
status = cluster.get_status(observer)
report_result(not has_fallen, f'expected output_kw=10000 within 10 s; got output={status["output"]} holds={status["holds"]}')
