#!/usr/bin/python3
"""21 of 30 controllers crash at once, with max_excluded: 29 and all 7 acceptors up. Expected: the other 9 shed a new request.

--control kills the same 21 controllers in three groups, 2 s apart.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import sleep_until_offset

cluster = Cluster(30, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.edit_cluster_file(lambda text: set_key(text, 'max_excluded', 29))
cluster.start_and_wait_for_output(0)
time.sleep(2)
crashed = cluster.list_others(cluster.committee)[2:]
survivors = cluster.list_others(crashed)
for group in [crashed[index::3] for index in range(3)] if IS_CONTROL else [crashed]:
    sleep_until_offset(200)
    cluster.kill_nodes(group)
    time.sleep(2)
try:
    cluster.http.put_confirmed_proposal(survivors[0], 5000)
except TimeoutError:
    report_result(True, f'expected a confirmed proposal within 30 s; got reason={cluster.http.get_status(survivors[0]).get("reason")!r}')
time.sleep(5)
valid_counts = []
for _ in range(60):
    valid_counts.append(cluster.count_valid(5000))
    time.sleep(0.4)
valid_percent, status = round(100 * sum(valid_counts) / len(valid_counts) / len(survivors)), cluster.http.get_status(survivors[0])
report_result(valid_percent < 50, f'expected a valid 5000 kW at {len(survivors)} survivors from 5 s after the request, with {len(crashed)} down and max_excluded=29; '
              f'got valid_percent={valid_percent} output_kw={status["output"]["setpoint_kw"]} unlisted_count={len(status["unlisted"])} '
              f'peer_problem_count={len(status["peer_problems"])} reason={status.get("reason")!r}')
