#!/usr/bin/python3
"""An acceptor with a full disk reports decisions, which it stores in the file overflow. It is stopped, and its data directory is exported.

Expected (B18, O19): `slots --data-dir` has every decision that the controller has reported, or exits with 1. The control has free space.
"""
import os
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, sleep_until_offset, wait_until

cluster = Cluster(7, 1, clients=HTTP_ONLY)
site = cluster.committee[-1]
cluster.disks.mount_ext4(site)
cluster.start_nodes(cluster.ids)
cluster.http.put_confirmed_proposal(0, 5000)
cluster.wait_for_output(5000)
wait_until(lambda: os.path.exists(cluster.get_data_directory(site) + '/overflow'))
if not IS_CONTROL:
    cluster.disks.fill_disk(site)
# An allocated block holds 64 slots of the history, or 128 entries of the journal.
for kilowatts in range(5001, 5150):
    sleep_until_offset(50)
    cluster.http.start_one_slot_proposal(1, kilowatts)
first = get_slot()
time.sleep(5)
last = get_slot() - 4
reported = [slot for slot, outcome in cluster.http.read_outcomes(site, first, last).items() if outcome[0] == 'decided']
assert reported, 'expected decided slots before the stop'
cluster.stop_nodes([site])
result = cluster.cli.run_with_data_directory(site, 'slots', '--from', first, '--to', last, check=False)
exported_count = sum(bool(re.search(rf'{slot}.*decided', result.stdout)) for slot in reported)
report_result(result.exit_status == 0 and exported_count < len(reported), f'expected {len(reported)} decisions or exit_status=1; got exported_count={exported_count} '
              f'exit_status={result.exit_status} stdout={result.stdout[:400]!r} stderr={result.stderr[:400]!r}')
