#!/usr/bin/python3
# Expected failure: N530
# Upgrades from: 1fb2fd03
"""Usage: BINARY OLD_BINARY [--control]. A proposal of 2 s begins and expires while the full stop has disarmed the cluster.
Expected: it is not shed after the upgrade. --control runs BINARY before the full stop too."""
from harness import *

cluster = Cluster(10, 1, binary=None if IS_CONTROL else sys.argv[2])
site, *others = cluster.list_others(cluster.committee)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.put_proposal(0, 0)[0] == 200)
cluster.kill_nodes(others[-3:], signal.SIGTERM)
wait_until(lambda: not cluster.get_json(0, '/v1/status')['armed'])
time.sleep(2)
assert cluster.put_proposal(site, 50000, 8)[0] in (200, 504)
time.sleep(12)
assert cluster.get_summary(0)['output_kw'] == 0
cluster.kill_nodes(list(cluster.processes), signal.SIGTERM)
cluster.binary = os.path.abspath(sys.argv[1])
cluster.start_nodes(cluster.ids)
changes = cluster.trace_output(0, 12)
wait_until(lambda: cluster.read_output(0)[1])
peak_kw = max(cluster.read_output(0)[0], *(output[0] for _, output in changes if output))
report_result(peak_kw != 0, f'peak_kw={peak_kw}, expected 0')
