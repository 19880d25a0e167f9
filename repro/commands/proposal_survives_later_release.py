#!/usr/bin/python3
"""A proposal is accepted at a site with a declared delay of 100 ms. After that reply, an operator releases at another controller.
Expected: the release ends every standing proposal (docs/policy.md#commands). The trigger is a proposal late in a slot; --control sends it early."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset

cluster = Cluster(14, 2)
site = cluster.list_others(cluster.committee)[-1]
cluster.edit_cluster_file(lambda text: text.replace(f'{{id: {site},', f'{{id: {site}, link: distant,') + 'link_classes:\n  distant: {delay_ms: 100, jitter_ms: 20}\n')
cluster.start_and_wait_for_output(0)
survivor_count = 0
for _ in range(3):
    sleep_until_offset(20 if IS_CONTROL else 180)
    proposal = cluster.http.put_proposal(site, 70000)
    release = cluster.http.send_request(0, 'POST', '/v1/release')
    assert proposal[0] == release[0] == 200, f'proposal={proposal} release={release}, expected status 200'
    time.sleep(5)
    output_kw = cluster.modbus.read_output(0).kilowatts
    print(f'proposal={proposal} release={release} output_kw={output_kw}')
    survivor_count += output_kw != 0
report_result(survivor_count > 0, f'proposals that shed load after a later release: expected 0 of 3, got {survivor_count}')
