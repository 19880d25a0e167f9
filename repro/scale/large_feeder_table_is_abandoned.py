#!/usr/bin/python3
# Expected failure: AV3
# Runs alone: 170 processes
"""`config apply --feeders` adds 42,500 feeders to a cluster without faults, on the reference link. The documented limit
is 100,000. Expected: the table is in force, or the dry run refuses it. --control applies 25 feeders per site instead of 250."""
import csv
import dataclasses
import random
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS

SIZE, FEEDERS_PER_SITE = get_option('size', 170), 25 if IS_CONTROL else get_option('feeders-per-site', 250)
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


cluster = Cluster(SIZE, 3, ['--zones', '4'], clients=dataclasses.replace(HTTP_OUTPUTS, wait_timeout_s=60))
cluster.start_and_wait_for_output(0)
table_path = f'{cluster.directory}/feeders.csv'
write_table(table_path)
dry_run = cluster.cli.run_with_address(5, 'config', 'apply', '--feeders', table_path, '--dry-run', check=False)
if dry_run.exit_status == 1:
    report_result(False, f'the dry run refuses the table: {dry_run.stderr[-300:]}')
start = time.monotonic()
result = cluster.cli.run_with_address(5, 'config', 'apply', '--feeders', table_path, check=False)
duration_s = time.monotonic() - start
cluster.wait_for_output(0)
report_result(result.exit_status != 0, f'feeder_count={SIZE * FEEDERS_PER_SITE}: expected exit_status=0, got {result.exit_status} after '
              f'{duration_s:.0f} s; dry_run_stderr={dry_run.stderr!r} stderr={result.stderr[-400:]!r}')
