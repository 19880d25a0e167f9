#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A site is removed from a cluster with a feeder table, whose names need quotes. The operator follows "Going back" of CHANGELOG.md,
with the command of its step 3. Expected: every site has its feeders at their points, its inhibit is repeated, and an order opens the others.

Usage: BINARY OLD_BINARY [--control]. The control removes no site.
"""
import csv
import pathlib
import re
import subprocess
import tempfile
from collections.abc import Iterable

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import wait_until

NAMES = ["O'Brien, North", '123', 'A "x"; y: #z', 'Ærø Süd', 'removed', '"Old" mill', 'last']
REMOVED_ID, INHIBITED_ID = 4, 5
directory = tempfile.TemporaryDirectory()


def write_table(name: str, rows: Iterable[Iterable[object]]) -> None:
    with open(f'{directory.name}/{name}', 'w', encoding='utf-8') as file:
        csv.writer(file).writerows(rows)


def start_cluster(names: list[str], binary: str) -> Cluster:
    write_table('sites.csv', [('name', 'address', 'zone'), *((name, f'127.0.0.1:{API_PORT + i}', f'zone-{i}') for i, name in enumerate(names))])
    flags = ['--inventory', f'{directory.name}/sites.csv', '--feeders', f'{directory.name}/feeders.csv', '--breaker-timeout', '30s']
    started = Cluster(len(names), 1, flags, binary, HTTP_OUTPUTS)
    started.start_and_wait_for_output(0)
    return started


def list_feeders(i: int, *keys: str) -> list[list[object]]:
    return [[feeder[key] for key in keys] for feeder in cluster.http.get_json(i, '/v1/feeders')['feeders']]


def remove_site(text: str) -> str:
    return re.sub(rf'(?m)^  {REMOVED_ID};.*\n', '', re.sub(rf'({{id: {REMOVED_ID},.*)}}', r'\1, removed: true}', text))


write_table('feeders.csv', [('site', 'feeder', 'nominal_kw', 'priority', 'point'),
                            *(row for i, name in enumerate(NAMES) for row in [(name, f'Mill; {i}', 1000, 1, i + 3), (name, 'Clinic', 500, 'exempt', 0)])])
cluster = start_cluster(NAMES, BINARY)
ids = cluster.list_others([] if IS_CONTROL else [REMOVED_ID])
if not IS_CONTROL:
    cluster.cli.apply_edit(0, remove_site, timeout_s=60)
expected_feeders = [list_feeders(i, 'name', 'point', 'nominal_kw', 'priority') for i in ids]
pathlib.Path(directory.name, 'saved.yaml').write_text(cluster.cli.show_configuration(0), encoding='utf-8')
cluster.stop_nodes()

steps = (pathlib.Path(__file__).parents[2] / 'CHANGELOG.md').read_text(encoding='utf-8').split('## Going back')[1]
subprocess.run(['sh', '-c', steps.split('```sh')[1].split('```')[0]], cwd=directory.name, check=True)
cluster = start_cluster([NAMES[i] for i in ids], OLD_BINARY)
feeders = [list_feeders(i, 'name', 'point', 'nominal_kw', 'priority') for i in cluster.ids]
cluster.cli.run_with_id(ids.index(INHIBITED_ID), 'inhibit', 'on', '--feeder', f'Mill; {INHIBITED_ID}')
cluster.cli.run_with_id(0, 'order', 1000 * (len(ids) - 1))
wait_until(lambda: [['open'] in list_feeders(i, 'command') for i in cluster.ids] == [i != INHIBITED_ID for i in ids])
report_result(feeders != expected_feeders, f'expected the feeders {expected_feeders}, got {feeders}')
