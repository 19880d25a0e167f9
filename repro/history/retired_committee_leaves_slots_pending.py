#!/usr/bin/python3
"""After a full stop of 75 minutes, `config apply` replaces the whole committee and removes its sites. Once the command has
exited with 0 and the status shows no change in progress, the removed sites are switched off.
Expected: the slots of the full stop close within 90 s of the restart. --control leaves the removed sites running.
The time of the stop is skipped by running the earlier processes with equal clock offsets."""
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, poll_until

STOP_DURATION_S = 75 * 60
cluster = Cluster(10, 1)
old_committee = cluster.committee
new_committee = cluster.list_others(old_committee)
observer = new_committee[0]
cluster.start_nodes(cluster.ids, clock_offset_s=-STOP_DURATION_S)
cluster.wait_for_output(0)
cluster.stop_nodes()
first_slot, last_slot = get_slot(-STOP_DURATION_S), get_slot()
deadline = time.time() + 90
cluster.start_and_wait_for_output(0)
document = cluster.cli.show_document(observer) | {'committee': new_committee}
remove_entries(document, old_committee)
cluster.cli.run_with_address(observer, 'config', 'apply', cluster.write_document(document), timeout_s=90)
cluster.http.wait_for_stage(observer, 'stable')
cluster.stop_nodes([] if IS_CONTROL else old_committee)
poll_until(lambda: not cluster.http.count_pending(observer, first_slot, last_slot), deadline - time.time(), 5)
pending_count = cluster.http.count_pending(observer, first_slot, last_slot)
report_result(pending_count, f'expected 0 pending slots, got {pending_count} of {last_slot - first_slot + 1}')
