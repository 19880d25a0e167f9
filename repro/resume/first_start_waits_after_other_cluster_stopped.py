#!/usr/bin/python3
"""A cluster at epoch 2 is replaced by a new one from `init`, with other keys and the same addresses. One old controller
is stopped 4 s after the new acceptors have started with their tokens, and its successor starts.

Expected (docs/deployment.md, First start): once all new controllers run and no old one does, the cluster starts by itself.
--control stops the old controller before the new ones start.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

old_cluster, new_cluster = (Cluster(7, 1, ['--zones', 7], clients=HTTP_OUTPUTS) for _ in range(2))
late_id = new_cluster.list_others(new_cluster.committee)[-1]
early_ids = new_cluster.list_others([late_id])
old_cluster.start_and_wait_for_output(0)
document = old_cluster.cli.show_document(0)
old_cluster.cli.apply_document(0, document | {'depth': document['depth'] % 3 + 1})
old_cluster.http.wait_for_stage(late_id, 'stable')
old_cluster.stop_nodes(None if IS_CONTROL else early_ids)
time.sleep(2)
new_cluster.start_nodes(early_ids)
time.sleep(4)
old_cluster.stop_nodes()
new_cluster.start_nodes([late_id])
has_started = poll_until(lambda: new_cluster.has_output(0), 30, 0.5)
report_result(not has_started, f'expected a valid output within 30 s, got has_started={has_started} '
              f'reason={new_cluster.http.get_status(0).get("reason")}')
