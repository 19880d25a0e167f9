#!/usr/bin/python3
"""A request that began and ended while the cluster was disarmed sheds nothing afterwards, and does not end a release (docs/policy.md#after-an-outage).

Under restore_only_on_release with steps, a release has lowered the output from 200000 kW to 100000 kW. While over max_excluded sites are down, a relay asks for
100000 kW for 2 s. Once the sites return, the last step never comes. --control omits that request, and --higher makes it 100001 kW.
"""
import sys, time
from harness import IS_CONTROL, Cluster, report_result

cluster = Cluster(9, 1, ['--restore-only-on-release', '--restore-step-kw', '100000', '--restore-interval', '12s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
absent, site = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
assert cluster.put_proposal(site, 200000)[0] == 200
cluster.wait_for_output(200000)
assert cluster.run_cli(site, 'release')[0] == 0
cluster.wait_for_output(100000)
time.sleep(1)
cluster.kill_nodes(absent)
time.sleep(3)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
for kilowatts in (0,) if IS_CONTROL else (100000 + ('--higher' in sys.argv), 0):
    assert cluster.put_proposal(site, kilowatts)[0] in (200, 504)
    time.sleep(2)
cluster.start_nodes(absent)
changes = cluster.trace_output(site, 20)
assert changes[-1][1][1], f'the output is invalid: {changes}'
report_result(changes[-1][1][0] != 0, f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected a fall to 0 kW')
