#!/usr/bin/python3
"""During an order, the cluster is stopped, and `config offline` installs a table without one of the shed feeders.
`config apply` refuses the same change, because the table can change only at 0 kW.

Expected: the change is refused, or else the feeder closes after the release, or is stranded.
--control makes the offline change to another key.
"""
import time

from harness.cluster_file import set_key
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

grid = Grid(5, 1, [Feeder(site, 8000) for site in range(5) for _ in range(2)], ['--breaker-timeout', '2s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(7000)
wait_until(lambda: grid.get_fleet()['shed_kw'] == 8000)
feeder, = grid.list_open_feeders()


def edit_text(text: str) -> str:
    if IS_CONTROL:
        return set_key(text, 'breaker_timeout_ms', 3000)
    return ''.join(line for line in text.splitlines(keepends=True) if feeder.name not in line)


path = cluster.cli.write_edit(0, edit_text)
cluster.stop_nodes()
try:
    cluster.cli.apply_offline(0, path)
except RuntimeError as error:
    print(f'the change is refused: {error}')
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(7000)
time.sleep(5)
grid.send_release()
poll_until(lambda: not grid.list_open_feeders(), 10)
time.sleep(2)
print(grid.format_state())
off_kw, stranded_kw = grid.sum_off_kw(), grid.get_fleet()['stranded_kw']
report_result(off_kw > stranded_kw, f'expected at most stranded_kw={stranded_kw} off after the release, got off_kw={off_kw}')
