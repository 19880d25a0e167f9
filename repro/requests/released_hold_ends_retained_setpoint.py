#!/usr/bin/python3
"""On links that are declared with 100 ms, and without any fault. A Modbus master has a lapsed hold of 0 kW. A one-slot proposal is followed by a release,
which ends that hold. After the release's reply, a one-slot proposal of 70,000 kW is decided.
Expected (P8, P9): no hold exists, so the refused slots keep 70,000 kW. --control waits 4 s between the release and that proposal."""
from harness import *

cluster = Cluster(7, 2, ['--delay-ms', '100'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)


def run_requests():
    """Return whether the last proposal was decided. A stall of the host can make it miss its slot."""
    wait_until(lambda: cluster.write_proposal(3, 0) == 0)
    time.sleep(8)
    sleep_until_offset(20)
    cluster.put_proposal(6, 50000, 1)
    time.sleep(0.5)
    wait_until(lambda: cluster.send_request(0, 'POST', '/v1/release')[0] == 200)
    time.sleep(4 if IS_CONTROL else 0)
    code, proposal = cluster.put_proposal(6, 70000, 1)
    time.sleep(8)
    return code == 200 and cluster.get_json(0, f'/v1/slots?from={proposal["first_slot"]}&to={proposal["first_slot"]}')['slots'][0].get('output_kw') == 70000


assert any(run_requests() for _ in range(4)), 'no proposal of 70000 kW was decided'
summary = cluster.get_summary(0)
report_result(summary['output_kw'] != 70000, f'expected output_kw=70000; got status={summary}')
