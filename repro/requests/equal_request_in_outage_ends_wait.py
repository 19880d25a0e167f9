#!/usr/bin/python3
"""Load "that was waiting for a release keeps waiting for it" under another policy (docs/policy.md#changes-of-the-configuration).

200000 kW wait for a release. While over max_excluded sites are down, the relay asks for its 200000 kW again for 2 s. Then restore_only_on_release is turned off.
Once the sites return, all load is restored without a release. --control omits that request, and --higher makes it 200001 kW.
"""
import sys, time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1, ['--restore-only-on-release'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.put_proposal(site, 200000)[0] == 200
cluster.wait_for_output(200000)
assert cluster.put_proposal(site, 0)[0] == 200
time.sleep(3)
cluster.kill_nodes(absent)
time.sleep(3)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
for kilowatts in () if IS_CONTROL else (200000 + ('--higher' in sys.argv), 0):
    assert cluster.put_proposal(site, kilowatts)[0] in (200, 504)
    time.sleep(2)
status, text = cluster.apply_configuration(site, lambda text: text.replace('restore_only_on_release: true', 'restore_only_on_release: false'), 30)
assert status == 0, text
cluster.start_nodes(absent)
changes = cluster.trace_output(site, 8)
assert changes[-1][1][1], f'the output is invalid: {changes}'
report_result(changes[-1][1][0] != 200000, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 200000 kW throughout')
