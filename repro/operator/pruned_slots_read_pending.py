#!/usr/bin/python3
"""Slots are decided and pruned under retention_slots=1024. Then the retention is raised.
Expected: GET /v1/history and `gridpact slots` do not report the pruned slots as pending (docs/storage.md: "a pruned slot stays 410").

The cluster is restarted with clocks that advance by 250 s each time, which replaces 20 minutes of waiting.
Usage: BINARY [--control]. The control keeps the retention."""
from operator_harness import *

cluster = OperatorCluster(3, 1)
content = re.sub(r'retention_slots:.*\n', '', open(cluster.config_path).read())
open(cluster.config_path, 'w').write(content + 'retention_slots: 1024\n')
first_slot = None
for offset_s in range(-1250, 1, 250):
    cluster.stop_nodes()
    cluster.start_nodes(cluster.ids, offset_s)
    wait_until(lambda: all(cluster.get_status(i).get('armed') for i in cluster.ids))
    cluster.run_client(0, 'propose', 5000, '--slot-count', 100)
    cluster.wait_for_output(5000)
    first_slot = first_slot or cluster.get_status(0)['slot']
    time.sleep(3)
if not IS_CONTROL:
    open(cluster.directory + '/edited.yaml', 'w').write(content + 'retention_slots: 100000\n')
    cluster.run_client(0, 'config', 'apply', cluster.directory + '/edited.yaml')
    time.sleep(1)
assert cluster.send_request(0, 'GET', f'/v1/slots/{first_slot}')[0] == 410, 'expected that the first slot is pruned'
history_status = cluster.send_request(0, 'GET', f'/v1/history?from={first_slot}&to={first_slot + 3}')[0]
export = cluster.run_client(0, 'slots', '--from', first_slot, '--to', first_slot + 3, '--json', check=False)
text, _ = cluster.read_report(first_slot, first_slot + 3)
print(text.stdout, text.stderr)
states = [slot['state'] for slot in json.loads(export.stdout or '[]')]
report_result('pending' in states, f'/v1/history status={history_status}, exported states={states}, exit_status={export.returncode} (expected 410, and no pending slot)')
