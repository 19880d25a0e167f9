#!/usr/bin/python3
"""Other files fill the disks of three of five acceptors. `config apply` lowers retention_slots, which expires no segment yet. Those acceptors are restarted one at a time.

Expected (O17; docs/storage.md: "A start votes without free space, unless it must migrate or repair a file"): a new request is shed.
The control changes depth instead.
"""
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import poll_until

cluster = Cluster(7, 1, clients=HTTP_ONLY)
full_ids = cluster.committee[-3:]
for i in full_ids:
    cluster.disks.mount_ext4(i)
cluster.start_nodes(cluster.ids)
cluster.http.put_confirmed_proposal(6, 0)
cluster.wait_for_output(0)
time.sleep(6)
for i in full_ids:
    cluster.disks.fill_disk(i)
key, value = ('depth', 3) if IS_CONTROL else ('retention_slots', 2419200)
edited_path = cluster.write_file('edited.yaml', re.sub(rf'(?m)^{key}: .*', f'{key}: {value}', cluster.cli.run_with_id(0, 'config', 'show').stdout))
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
cluster.http.wait_for_stage(0, 'stable')
for i in full_ids:
    cluster.stop_nodes([i])
    cluster.start_nodes([i])
    time.sleep(3)
status, _ = cluster.http.put_proposal(6, 50000)
is_shed = poll_until(lambda: cluster.has_output(50000, [6]), 10)
report_result(not is_shed, f'expected a valid 50000 kW; got is_shed={is_shed} http_status={status} voting_problem={cluster.http.get_status(full_ids[0])["voting_problem"][-60:]!r}')
