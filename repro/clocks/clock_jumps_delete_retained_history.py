#!/usr/bin/python3
"""retention_slots is 1,024 (256 s). After a slot is decided, the cluster starts five times with clocks that are 1 to 5 days
ahead, and runs for 2 s each time. The clocks are corrected, and the cluster is rewound.
Expected: that slot, which is under a minute old, still reads as decided. --control has one jump."""
import time

from harness.cluster import Cluster
from harness.scenarios.history import decide_slot
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

RETENTION_SLOTS, DAY_S = 1024, 86400
cluster = Cluster(5, 1)
cluster.edit_cluster_file(lambda text: '\n'.join(line for line in text.splitlines() if not line.startswith('retention_slots:'))
                          + f'\nretention_slots: {RETENTION_SLOTS}\n')
cluster.start_and_wait_for_output(0)
slot = decide_slot(cluster, 0, 5000)
cluster.stop_nodes()
for jump_count in range(1, 6):
    cluster.start_nodes(cluster.ids, clock_offset_s=DAY_S * (1 if IS_CONTROL else jump_count))
    cluster.wait_for_output()
    time.sleep(2)
    cluster.stop_nodes()
cluster.cli.prepare_rewind()
for i in cluster.ids:
    cluster.cli.apply_rewind(i, '--confirm-time')
cluster.start_nodes(cluster.ids)
cluster.wait_for_output()
time.sleep(2)
replies = [cluster.http.send_request(i, 'GET', f'/v1/slots/{slot}') for i in cluster.ids]
age_slots = get_slot() - slot
assert age_slots < RETENTION_SLOTS, f'age_slots={age_slots}, expected under {RETENTION_SLOTS}'
report_result(any(reply.body.get('state') != 'decided' for reply in replies),
              f'slot={slot} age_slots={age_slots}: expected decided, got {[reply.body.get("state", reply.status) for reply in replies]}')
