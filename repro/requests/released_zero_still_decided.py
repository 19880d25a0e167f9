#!/usr/bin/python3
"""A site has a standing proposal of 0 kW. During a release at another site, it receives only catch-up and clock datagrams for 3 s.
Meanwhile a one-slot proposal asks for 50,000 kW, which a decision of the released 0 kW would end.
Expected (docs/policy.md#commands): no slot after the release decides the released proposal. --control loses no datagram."""
import time
from harness import IS_CONTROL, Cluster, report_result, wait_until

SITE, TRIAL_COUNT = 11, 2
DELIVERED_KINDS = '{ 11, 12, 13, 15 }'  # Probe, ProbeReply, Echo and Batch.

cluster = Cluster(12, 1)
cluster.start_nodes(cluster.ids)
decided_offsets = []
for _ in range(TRIAL_COUNT):
    wait_until(lambda: all((cluster.read_output(i) or (0, 0))[1] for i in cluster.ids))
    time.sleep(1)
    wait_until(lambda: cluster.put_proposal(SITE, 0)[0] == 200)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.drop_datagrams(cluster.ids, [SITE], f'@th,64,8 & 31 != {DELIVERED_KINDS}')
    status, release = cluster.send_request(0, 'POST', '/v1/release')
    assert status == 200, f'release: status={status}, expected 200: {release}'
    time.sleep(0.5)
    assert cluster.put_proposal(0, 50000, 1)[0] == 200
    time.sleep(2.5)
    assert IS_CONTROL or cluster.count_drops(), 'no datagram was dropped'
    cluster.clear_rules()
    time.sleep(3)
    rows = cluster.get_json(SITE, f'/v1/slots?from={release["slot"] + 1}&to={release["slot"] + 16}')['slots']
    assert all(row['state'] != 'pending' for row in rows), f'site {SITE} has not caught up: {rows}'
    print('output_kw after the release:', [row.get('output_kw') for row in rows])
    decided_offsets += [row['slot'] - release['slot'] for row in rows if row['proposer'] == SITE]
report_result(bool(decided_offsets), f'slots after the release that decided the released proposal: expected none, got offsets {decided_offsets}')
