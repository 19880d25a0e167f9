#!/usr/bin/python3
# Expected failure: AV3
"""50 sites have 10,000 feeders, and one site has a declared link of 64 kbit/s. `config apply --feeders` adds one feeder at site 0.
Expected: the change travels as a difference, and is in force within 30 s. --control adds three feeders instead of one."""
import csv
import random
import tempfile
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS

SIZE, FEEDERS_PER_SITE, LIMIT_S = get_option('size', 50), get_option('feeders-per-site', 200), 30
NARROW_RATE_KBIT_S, ADDED_COUNT = get_option('narrow-rate-kbit-s', 64), 3 if IS_CONTROL else 1
generator = random.Random(1)
input_directory = tempfile.TemporaryDirectory()


def write_csv(name: str, rows: list[list[object]]) -> str:
    path = f'{input_directory.name}/{name}'
    with open(path, 'w', newline='') as file:
        csv.writer(file).writerows(rows)
    return path


sites: list[list[object]] = [['name', 'address', 'zone', 'rate_kbit_s']]
sites += [[f'site-{i}', f'127.0.0.1:{API_PORT + i}', f'zone-{i % 10}', NARROW_RATE_KBIT_S if i == SIZE - 1 else 1000] for i in range(SIZE)]
feeders: list[list[object]] = [['site', 'feeder', 'nominal_kw', 'priority']]
feeders += [[f'site-{i}', f'feeder-{point}', generator.randint(500, 8000), generator.randint(1, 3)]
            for i in range(SIZE) for point in range(FEEDERS_PER_SITE)]
cluster = Cluster(SIZE, 3, ['--inventory', write_csv('sites.csv', sites), '--feeders', write_csv('feeders.csv', feeders)], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
feeders += [['site-0', f'added-{index}', 1000, 1] for index in range(ADDED_COUNT)]
start = time.monotonic()
result = cluster.cli.run_with_address(5, 'config', 'apply', '--feeders', write_csv('feeders.csv', feeders), check=False)
duration_s = time.monotonic() - start
cluster.wait_for_output(0)
report_result(result.exit_status != 0 or duration_s > LIMIT_S, f'added_count={ADDED_COUNT}: expected exit_status=0 within {LIMIT_S} s, '
              f'got {result.exit_status} after {duration_s:.1f} s; stderr={result.stderr[-260:]!r}')
