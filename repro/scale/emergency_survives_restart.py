#!/usr/bin/python3
# Runs alone: 1,000 processes
"""950 of 1,000 sites write 60,000 kW at once, and repeat each write until it is confirmed. All controllers are killed, and all but 30 restart.
Expected: the load is shed, no running site ever shows another value, and it is restored once the masters have written 0 kW and an operator has released the dead sites' holds.
--control restarts all sites, and needs no release. Needs about 16 cores."""
import random

from grown_cluster import *

SIZE, ASKING_COUNT, DEAD_COUNT, REQUEST_KW = 1000, 950, 0 if IS_CONTROL else 30, 60000


def start_in_batches(ids):
    for index in range(0, len(ids), START_BATCH_SIZE):
        cluster.start_nodes(ids[index:index + START_BATCH_SIZE])
        time.sleep(0.2)


generator, cluster = random.Random(1), Cluster(SIZE, 30, ['--zones', '20'])
asking, dead = generator.sample(cluster.ids, ASKING_COUNT), generator.sample(cluster.ids, DEAD_COUNT)
start_in_batches(cluster.ids)
cluster.wait_for_output(0)
start = time.time()
write_proposals(cluster, asking, REQUEST_KW)
confirmation_s = time.time() - start
cluster.wait_for_output(REQUEST_KW)
cluster.kill_nodes(cluster.ids)
start_in_batches(cluster.list_others(dead))
cluster.wait_for_output(REQUEST_KW)
values_read, deadline = set(), time.time() + 10
while time.time() < deadline:
    values_read.update(output[0] for output in cluster.count_outputs() if output)
with ThreadPoolExecutor(FINAL_SIZE) as pool:
    replies = collections.Counter(pool.map(lambda i: cluster.write_proposal(i, 0), set(asking) - set(dead)))
if dead:
    time.sleep(3)
    values_read.update(output[0] for output in cluster.count_outputs() if output)
    assert cluster.run_cli(min(cluster.processes), 'release')[0] == 0, 'expected the release to succeed'
cluster.wait_for_output(0)
report_result(values_read != {REQUEST_KW}, f'expected only {REQUEST_KW} kW until the last hold ends, got {values_read}; confirmation_s={confirmation_s:.1f}, replies to 0 kW: {dict(replies)}')
