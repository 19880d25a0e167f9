#!/usr/bin/python3
"""The output does not fall below a confirmed hold (docs/policy.md#holds), and `resume` continues from the newest output that a running controller holds.

While over max_excluded sites are down, an operator releases 200000 kW, and the relay writes that value again, which is confirmed. The cluster stops, the acceptors'
disks are replaced, and the operator runs `resume`. Expected: the output stays at 200000 kW. --control keeps the disks.
With --no-release, the output is 0 kW before the outage, and nobody releases.
"""
import signal, sys, time
from harness import IS_CONTROL, Cluster, report_result, wait_until

cluster = Cluster(12, 1)
absent, site = [6, 9, 10], 7
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
has_release = '--no-release' not in sys.argv
wait_until(lambda: cluster.write_proposal(site, 200000 * has_release) == 0)
cluster.wait_for_output(200000 * has_release)
cluster.kill_nodes(absent)
time.sleep(3)
assert not cluster.read_output(site)[2], 'the cluster is still armed'
assert not has_release or cluster.send_request(site, 'POST', '/v1/release')[0] == 200
time.sleep(1)
wait_until(lambda: cluster.write_proposal(site, 200000) == 0)
time.sleep(3)
cluster.kill_nodes(list(cluster.processes), signal.SIGTERM)
cluster.erase_disks([] if IS_CONTROL else cluster.committee)
cluster.start_nodes(cluster.ids)
if not IS_CONTROL:
    wait_until(lambda: 'gridpact resume' in cluster.get_json(site, '/v1/status').get('reason', ''))
    assert cluster.run_cli(site, 'resume')[0] == 0
changes = cluster.trace_output(site, 10)
wait_until(lambda: (cluster.read_output(site) or (0, 0))[1])
report_result(cluster.get_summary(site)['output_kw'] != 200000, f'committee={cluster.committee} (elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 200000 kW')
