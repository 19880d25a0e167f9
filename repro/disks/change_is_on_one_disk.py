#!/usr/bin/python3
"""The disks of sites 0 to 4 are full; votes continue. Site 5 has space. `config apply` succeeds. All processes are killed, the disks are freed, and all but site 5 start again.

Expected (C1, G21, O17): the change is refused, or the cluster returns with one of its sites down. That site is not even an acceptor.
Usage: BINARY [--control]. In the control the disks are freed 4 s before the kill.
"""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until

HOLDER_ID = 5
cluster = Cluster(6, 1, clients=HTTP_ONLY)
full_ids = cluster.ids if '--all' in sys.argv else cluster.list_others([HOLDER_ID])
for i in full_ids:
    cluster.disks.mount_tmpfs(i, 4096)
cluster.start_and_wait_for_output(0)
time.sleep(2)
for i in full_ids:
    cluster.disks.fill_disk(i)
edited_path = cluster.write_file('edited.yaml', cluster.read_cluster_file().replace('retention_slots: 10368000', 'retention_slots: 5000000'))
result = cluster.cli.run_with_id(0, 'config', 'apply', edited_path, check=False)
print(f'config apply: exit_status={result.exit_status} {result.stderr.strip()}')
poll_until(lambda: cluster.http.get_status(0)['configuration']['stage'] == 'stable', 10)
cluster.wait_for_output(0)
if not IS_CONTROL:
    cluster.kill_nodes(cluster.ids)
for i in full_ids:
    cluster.disks.free_disk(i)
if IS_CONTROL:
    time.sleep(4)
    cluster.kill_nodes(cluster.ids)
cluster.start_nodes(full_ids)
has_returned = poll_until(lambda: cluster.has_output(ids=[0]), 20)
status = cluster.http.get_status(0)
if not has_returned:
    print('resume:', cluster.http.send_request(0, 'POST', '/v1/resume'), poll_until(lambda: cluster.has_output(ids=[0]), 10))
    cluster.start_nodes([HOLDER_ID])
    print('valid once site 5 runs:', poll_until(lambda: cluster.has_output(ids=[0]), 15))
report_result(not has_returned, f'expected a valid output within 20 s; got valid={status["output"]["valid"]}, epoch={status["epoch"]}, reason={status["reason"]!r}')
