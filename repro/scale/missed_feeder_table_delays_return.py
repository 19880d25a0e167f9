#!/usr/bin/python3
# Expected failure: AV3
# Runs alone: 80 processes
"""One site is down while `config apply --feeders` adds 20,000 feeders, and restarts with its disk during an order. Another site then
restarts with an empty disk and the cluster file from `init`. Expected: each is live within 2 s (docs/guarantees.md#what-to-expect-under-faults);
the script allows 5 s. --control applies 5 feeders per site instead of 250."""
import csv
import dataclasses
import random
import shutil
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import measure_wait

SIZE, FEEDERS_PER_SITE, LIMIT_S = get_option('size', 80), 5 if IS_CONTROL else get_option('feeders-per-site', 250), 5
PREFIXES = ('Ash Bar Bel Brad Bram Brook Cam Chel Cold Dal Dun East Elm Fair Glen Ham Hart Hol King Lang Lin Mar Mil Nor Oak '
            'Pen Red Ross Sand Shel Stan Stock Thorn Wal Wood').split()
SUFFIXES = 'by bury combe cote dale den field ford gate ham hill hurst ley mere ton wick well worth'.split()
STREET_TYPES = 'Road Street Lane Park North South'.split()


def write_table(path: str) -> None:
    generator = random.Random(1)
    names = [f'{prefix}{suffix} {street_type}' for prefix in PREFIXES for suffix in SUFFIXES for street_type in STREET_TYPES]
    with open(path, 'w', newline='') as file:
        writer = csv.writer(file)
        writer.writerow(['site', 'feeder', 'nominal_kw', 'priority'])
        for i in range(SIZE):
            writer.writerows([f'controller-{i}', name, generator.randint(500, 8000), generator.randint(1, 3)]
                             for name in generator.sample(names, FEEDERS_PER_SITE))


def measure_restart(i: int) -> float:
    """Start controller i, and return the seconds until it is live."""
    cluster.start_nodes([i])
    return measure_wait(lambda: cluster.http.get_json(i, '/healthz').get('live'), 90) or 90


cluster = Cluster(SIZE, 3, ['--zones', '4'], clients=dataclasses.replace(HTTP_OUTPUTS, wait_timeout_s=60))
absent_id, replaced_id = cluster.list_others(cluster.committee)[-2:]
cluster.start_and_wait_for_output(0)
cluster.kill_nodes([absent_id])
time.sleep(2)
table_path = f'{cluster.directory}/feeders.csv'
write_table(table_path)
cluster.cli.run_with_address(5, 'config', 'apply', '--feeders', table_path)
time.sleep(6)
cluster.cli.run_with_address(5, 'order', 50000)
cluster.wait_for_output(50000)
kept_disk_s = measure_restart(absent_id)
cluster.kill_nodes([replaced_id])
shutil.rmtree(cluster.get_data_directory(replaced_id))
empty_disk_s = measure_restart(replaced_id)
report_result(max(kept_disk_s, empty_disk_s) > LIMIT_S, f'feeder_count={SIZE * FEEDERS_PER_SITE}: expected live within {LIMIT_S} s, '
              f'got kept_disk_s={kept_disk_s} empty_disk_s={empty_disk_s}')
