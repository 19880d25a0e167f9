#!/usr/bin/python3
"""Three sites without a load were added and do not run yet (max_excluded = 2). All links then have 60 ms of additional delay for 5 s, three times. Nothing restarts, and no datagram is lost.

Expected (G21, G26, C4; docs/protocol/configuration-epochs.md: added sites count toward max_excluded only "after a restart of the whole cluster"): a later request is shed.
--control: the delay is omitted.
"""
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.scenarios.added_sites import add_sites_with_zero_load, report_unserved_proposal
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

network = Network()
cluster = Cluster(7, 1, ['--zones', '7', '--sheddable-kw', '20000'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
result = add_sites_with_zero_load(cluster, check=False)
if result.exit_status != 0:
    report_result(False, 'expected a refusal or a valid output, got ' + result.text.splitlines()[-1])
for _ in range(3):
    network.set_rules([] if IS_CONTROL else [LinkRule(delay_ms=60)])
    time.sleep(5)
    network.set_rules([])
    time.sleep(8.1)
assert cluster.http.put_proposal(1, 50000, 100000).status == 200, 'expected HTTP 200 for the proposal'
report_unserved_proposal(cluster, 50000)
