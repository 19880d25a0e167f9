#!/usr/bin/python3
# Expected failure: AV3
# Runs alone: 80 processes with up to 200 MB each
"""80 sites have 20,000 feeders. An operator renames one site 30 times, and then one controller restarts with its disk.
Expected: it has a current decision within 1 s, and is live within 2 s (docs/guarantees.md#what-to-expect-under-faults).
--control omits the changes."""
import csv
import dataclasses
import pathlib
import random
import re
import statistics
import tempfile
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import measure_wait

SIZE, FEEDERS_PER_SITE, LIMIT_S, RESTART_COUNT = 80, 250, 2, 3
CHANGE_COUNT = 0 if IS_CONTROL else get_option('changes', 30)
table_file = tempfile.NamedTemporaryFile('w', suffix='.csv', newline='')


def write_table() -> None:
    generator, writer = random.Random(1), csv.writer(table_file)
    writer.writerow(['site', 'feeder', 'nominal_kw', 'priority'])
    writer.writerows([f'controller-{i}', f'feeder-{i:04}-{point:04}', generator.randint(500, 8000), generator.randint(1, 3)]
                     for i in range(SIZE) for point in range(FEEDERS_PER_SITE))
    table_file.flush()


def read_resident_mb(i: int) -> int:
    status = pathlib.Path(f'/proc/{cluster.processes[i].pid}/status').read_text()
    return int(re.findall(r'VmRSS:\s*(\d+)', status)[0]) // 1024


def measure_restart(i: int) -> float:
    """Restart controller i, and return the seconds until it is live."""
    cluster.kill_nodes([i])
    time.sleep(2)
    cluster.start_nodes([i])
    return measure_wait(lambda: cluster.http.get_json(i, '/healthz').get('live'), 30) or 30


write_table()
cluster = Cluster(SIZE, 3, ['--zones', '4', '--feeders', table_file.name], clients=dataclasses.replace(HTTP_OUTPUTS, wait_timeout_s=60))
cluster.start_and_wait_for_output(0)
for change_index in range(CHANGE_COUNT):
    cluster.cli.apply_edit(5, lambda text: re.sub(r'id: 0, name: [\w-]+', f'id: 0, name: renamed-{change_index}', text))
time.sleep(5)
cluster.wait_for_output(0)
restarted_ids = cluster.list_others(cluster.committee)[-RESTART_COUNT:]
resident_mb = read_resident_mb(restarted_ids[0])
live_after_s = [measure_restart(i) for i in restarted_ids]
report_result(statistics.median(live_after_s) > LIMIT_S, f'change_count={CHANGE_COUNT}: expected live within {LIMIT_S} s, got live_after_s={live_after_s}; '
              f'resident_mb={resident_mb}, and {read_resident_mb(restarted_ids[0])} after the restart')
