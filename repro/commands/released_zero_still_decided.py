#!/usr/bin/python3
"""A site has a standing proposal of 0 kW. During a release at another site, it receives only catch-up and clock datagrams for 3 s.
Meanwhile a one-slot proposal asks for 50,000 kW, which a decision of the released 0 kW would end.
Expected (docs/policy.md#commands): no slot after the release decides the released proposal. --control loses no datagram."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

SITE, TRIAL_COUNT = 11, 2
DELIVERED_KINDS = '{ 11, 12, 13, 15 }'  # Probe, ProbeReply, Echo and Batch.

cluster = Cluster(12, 1)
cluster.start_nodes(cluster.ids)
decided_offsets = []
for _ in range(TRIAL_COUNT):
    cluster.wait_for_output(ids=cluster.ids)
    time.sleep(1)
    cluster.http.put_confirmed_proposal(SITE, 0)
    time.sleep(1)
    if not IS_CONTROL:
        firewall.drop_datagrams(cluster.ids, [SITE], f'@th,64,8 & 31 != {DELIVERED_KINDS}')
    status, release = cluster.http.send_request(0, 'POST', '/v1/release')
    assert status == 200, f'release: status={status}, expected 200: {release}'
    time.sleep(0.5)
    proposal_reply = cluster.http.start_one_slot_proposal(0, 50000)
    time.sleep(2.5)
    assert proposal_reply.result().status in (200, 504)
    assert IS_CONTROL or firewall.count_drops(), 'no datagram was dropped'
    firewall.clear_rules()
    time.sleep(3)
    rows = cluster.http.list_slots(SITE, release['slot'] + 1, release['slot'] + 16)
    assert all(row['state'] != 'pending' for row in rows), f'site {SITE} has not caught up: {rows}'
    print('output_kw after the release:', [row.get('output_kw') for row in rows])
    decided_offsets += [row['slot'] - release['slot'] for row in rows if row['proposer'] == SITE]
report_result(bool(decided_offsets), f'slots after the release that decided the released proposal: expected none, got offsets {decided_offsets}')
