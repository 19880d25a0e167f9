#!/usr/bin/python3
"""A site whose outbound datagrams are dropped proposes 50,000 kW. While the reply waits, its source withdraws the proposal.

Expected (H7): the proposal, which no decision covers, does not get 200. --control omits the withdrawal.
"""
import concurrent.futures
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

SITE = 8
cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
time.sleep(3)
firewall.create_table()
firewall.drop_datagrams([SITE], cluster.list_others([SITE]))
with concurrent.futures.ThreadPoolExecutor() as executor:
    proposal = executor.submit(cluster.http.put_proposal, SITE, 50000)
    time.sleep(0.5)
    if not IS_CONTROL:
        executor.submit(cluster.http.send_request, SITE, 'DELETE', '/v1/proposal')
    outputs_kw = set(cluster.modbus.list_outputs_kw(0, duration_s=4))
assert outputs_kw == {0}, f'outputs_kw={outputs_kw}, expected only 0'
report_result(proposal.result().status == 200, f'nothing was shed: expected status 504, got {proposal.result()}')
