#!/usr/bin/python3
"""On links that are declared with 100 ms, and without any fault. A Modbus master has a lapsed hold of 0 kW. A one-slot proposal is followed by a release,
which ends that hold. After the release's reply, a one-slot proposal of 70,000 kW is decided.
Expected (P8, P9): no hold exists, so the refused slots keep 70,000 kW. --control waits 4 s between the release and that proposal."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, wait_until

cluster = Cluster(7, 2, ['--delay-ms', '100'])
cluster.start_and_wait_for_output(0)


def run_requests():
    """Return whether the last proposal was decided. A stall of the host can make it miss its slot."""
    cluster.modbus.write_confirmed_proposal(3, 0, timeout_s=20)
    time.sleep(8)
    sleep_until_offset(20)
    cluster.http.start_one_slot_proposal(6, 50000)
    time.sleep(0.5)
    wait_until(lambda: cluster.http.send_request(0, 'POST', '/v1/release').status == 200)
    time.sleep(4 if IS_CONTROL else 0)
    code, proposal = cluster.http.put_proposal(6, 70000, 1)
    time.sleep(8)
    return code == 200 and cluster.http.list_slots(0, proposal['first_slot'], proposal['first_slot'])[0].get('output_kw') == 70000


assert any(run_requests() for _ in range(4)), 'no proposal of 70000 kW was decided'
summary = cluster.http.get_summary(0)
report_result(summary['output_kw'] != 70000, f'expected output_kw=70000; got status={summary}')
