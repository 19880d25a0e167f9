#!/usr/bin/python3
"""Under restore_only_on_release, without any fault. A Modbus master lowers its hold from 80,000 to 0 kW, and gets a normal
reply. Directly afterwards an operator orders 10,000 kW, and gets status 200.
Expected: the output falls to 10,000 kW within 8 s, because nobody asks for more in the order's slot.
The script makes four attempts, and requires the fall in at least three. --control waits 3 s before the order."""
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, sleep_until_offset

SITE, OBSERVER = 6, 0
cluster = Cluster(7, 2, ['--restore-only-on-release'])
cluster.start_and_wait_for_output(0)


def run_attempt() -> int | None:
    """Return the output after the order."""
    cluster.modbus.write_confirmed_proposal(SITE, 80000)
    cluster.wait_for_output(80000)
    time.sleep(2)
    sleep_until_offset(20)
    cluster.modbus.write_confirmed_proposal(SITE, 0)
    time.sleep(3 if IS_CONTROL else 0)
    require_success(cluster.http.send_request(OBSERVER, 'PUT', '/v1/order', {'setpoint_kw': 10000}))
    poll_until(lambda: cluster.has_output(10000), 8)
    return cluster.http.get_output_kw(OBSERVER)


outputs_kw = [run_attempt() for _ in range(4)]
report_result(outputs_kw.count(10000) < 3, f'expected 10000 kW after each order, got {outputs_kw}; {cluster.http.format_status(OBSERVER)}')
