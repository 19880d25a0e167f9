#!/usr/bin/python3
"""One site's clock is 10 ms ahead, which is within the tolerance of G23. Just before a slot boundary, it gets a one-slot proposal.
Only then is a release sent through another controller, and gets 200. Expected (P9, N19): the output is 0 kW afterwards.
--control gives the site an exact clock."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import sleep_until_offset

cluster = Cluster(7, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
site, observer = 6, 0
cluster.start_nodes(cluster.list_others([site]))
cluster.start_nodes([site], clock_offset_s=0 if IS_CONTROL else 0.010)
cluster.wait_for_output(0)
time.sleep(3)
for attempt in range(1, 13):
    sleep_until_offset(240.5)
    proposal_reply = cluster.http.start_one_slot_proposal(site, 120000)
    release_code, release = cluster.http.send_request(observer, 'POST', '/v1/release', timeout_s=6)
    proposal_code, proposal = proposal_reply.result()
    assert proposal_code in (200, 504) and release_code == 200, f'proposal={proposal} release={release}'
    time.sleep(3)
    output = cluster.http.get_status(observer)['output']
    if output['setpoint_kw']:
        break
report_result(output['setpoint_kw'], f'expected output_kw=0 at 3 s after the release; got output_kw={output["setpoint_kw"]} valid={output["valid"]} '
              f'attempt={attempt} proposal={proposal} release_slot={release["slot"]}')
