#!/usr/bin/python3
# Runs alone: 1,000 processes
"""1,000 sites have 20,000 feeders, and no fault. `config apply` renames one site. Expected: no site is fenced, and every slot
is decided within 1 s. --control omits the change. --feeders-per-site=0 omits the table. Needs 16 to 32 cores."""
import csv
import dataclasses
import datetime
import random
import tempfile
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot

SIZE, FEEDERS_PER_SITE, LIMIT_MS = get_option('size', 1000), get_option('feeders-per-site', 20), 1000
table_file = tempfile.NamedTemporaryFile('w', suffix='.csv', newline='')


def write_table() -> None:
    generator, writer = random.Random(1), csv.writer(table_file)
    writer.writerow(['site', 'feeder', 'nominal_kw', 'priority'])
    writer.writerows([f'controller-{i}', f'feeder-{i:04}-{point:04}', generator.randint(500, 8000), generator.randint(1, 3)]
                     for i in range(SIZE) for point in range(FEEDERS_PER_SITE))
    table_file.flush()


def count_fenced_messages() -> list[int]:
    return [cluster.read_log(i).count('msg=fenced') for i in cluster.ids]


def list_latencies_ms(i: int, first_slot: int, last_slot: int) -> list[float]:
    """Return the decision latency of each slot at controller i. A pending slot counts until now."""
    rows = cluster.http.list_slots(i, first_slot, last_slot)
    times_s = [datetime.datetime.fromisoformat(row['decided_at']).timestamp() if row['decided_at'] else time.time() for row in rows]
    return [time_s * 1000 - row['slot'] * 250 for time_s, row in zip(times_s, rows)]


write_table()
cluster = Cluster(SIZE, 30, ['--zones', '20', *(['--feeders', table_file.name] if FEEDERS_PER_SITE else [])],
                  clients=dataclasses.replace(HTTP_OUTPUTS, has_modbus=False, wait_timeout_s=90))
cluster.start_and_wait_for_output(0)
time.sleep(8)
path = cluster.cli.write_edit(5, lambda text: text.replace('name: controller-9,', 'name: renamed-9,'))
counts_before, first_slot = count_fenced_messages(), get_slot()
if IS_CONTROL:
    time.sleep(10)
else:
    cluster.cli.run_with_address(5, 'config', 'apply', path)
time.sleep(3)
last_slot = get_slot() - 4
fenced_count = sum(after > before for before, after in zip(counts_before, count_fenced_messages()))
latencies_ms = [max(column) for column in zip(*(list_latencies_ms(i, first_slot, last_slot) for i in cluster.ids[::50]))]
report_result(fenced_count > 0 or max(latencies_ms) > LIMIT_MS,
              f'expected fenced_count=0 and decisions within {LIMIT_MS} ms, got fenced_count={fenced_count} slowest_ms={max(latencies_ms):.0f}; '
              f'{sum(latency_ms > 150 for latency_ms in latencies_ms)} of {len(latencies_ms)} slots took over 150 ms')
