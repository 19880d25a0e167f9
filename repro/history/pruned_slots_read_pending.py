#!/usr/bin/python3
"""Slots are closed and pruned under retention_slots=1024. Then the retention is raised.
Expected: GET /v1/history and `gridpact slots` do not report the pruned slots as pending (docs/storage.md: "a pruned slot stays 410").

The cluster is restarted with clocks that advance by one segment each time, which replaces 14 minutes of waiting.
Usage: BINARY [--control]. The control keeps the retention."""
import json
import os
import re
import time

from harness.cluster import Cluster
from harness.scenarios.history import run_across_segment_start
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(3, 1)
content = re.sub(r'retention_slots:.*\n', '', cluster.read_cluster_file())
open(cluster.config_path, 'w').write(content + 'retention_slots: 1024\n')
SEGMENT_S = 64
segment_start_s = time.time() // SEGMENT_S * SEGMENT_S
first_slot = run_across_segment_start(cluster, segment_start_s - 13 * SEGMENT_S)
for age in range(12, 0, -1):
    cluster.cli.run_with_id(0, 'propose', 5000, '--slot-count', 100)
    run_across_segment_start(cluster, segment_start_s - age * SEGMENT_S)
cluster.wait_for_output()
wait_until(lambda: not any(os.path.exists(f'{cluster.get_data_directory(i)}/history-{first_slot // 256 * 256}') for i in cluster.ids), 30)
if not IS_CONTROL:
    open(cluster.directory + '/edited.yaml', 'w').write(content + 'retention_slots: 100000\n')
    cluster.cli.run_with_id(0, 'config', 'apply', cluster.directory + '/edited.yaml')
    time.sleep(1)
assert cluster.http.send_request(0, 'GET', f'/v1/slots/{first_slot}').status == 410, 'expected that the first slot is pruned'
history_status = cluster.http.send_request(0, 'GET', f'/v1/history?from={first_slot}&to={first_slot + 3}').status
export = cluster.cli.run_with_id(0, 'slots', '--from', first_slot, '--to', first_slot + 3, '--json', check=False)
text, _ = cluster.cli.read_report(first_slot, first_slot + 3)
print(text.stdout, text.stderr)
states = [slot['state'] for slot in json.loads(export.stdout or '[]')]
report_result('pending' in states, f'/v1/history status={history_status}, exported states={states}, exit_status={export.exit_status} (expected 410, and no pending slot)')
