#!/usr/bin/python3
"""N845, N935, N1103: crews inhibit a feeder at each of two sites, one of which is then removed. An operator applies
tables that would lose an inhibit: one without the removed site's row, one that gives its feeder to a member without its
id, one without the other feeder, and one that also moves that feeder's neighbor to its point. The operator then orders
all load.

Expected: each table is refused with the name of the feeder, and both breakers stay closed. --control omits the
inhibits, and expects no refusal.
"""
import dataclasses
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

REMOVED_ID, SPARE_ID, SITE = 7, 6, 5
removed, inhibited, neighbor = Feeder(REMOVED_ID, 8000, label='moved'), Feeder(SITE, 8000), Feeder(SITE, 8000)
others = [Feeder(site, 8000) for site in range(SITE)]
grid = Grid(8, 1, [removed, inhibited, neighbor, *others])
cluster, errors = grid.cluster, []
grid.start_cluster()
for feeder in [] if IS_CONTROL else [removed, inhibited]:
    grid.set_inhibit(feeder)
cluster.kill_nodes([REMOVED_ID])
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {REMOVED_ID},.*|  {REMOVED_ID};.*)\n', '', text))
cluster.http.wait_for_stage(0, 'stable')
moved = dataclasses.replace(removed, site=SPARE_ID)
without_inhibited = format_feeder_table([moved, neighbor, *others])
for dropped, table in (
    (removed, format_feeder_table([inhibited, neighbor, *others, Feeder(SPARE_ID, 100)])),
    (removed, format_feeder_table([dataclasses.replace(moved, label=''), inhibited, neighbor, *others])),
    (inhibited, without_inhibited),
    (inhibited, without_inhibited.replace(f'{neighbor.name},8000,1,1', f'{neighbor.name},8000,1,0')),
):
    flags = ['--feeders', cluster.write_file('table.csv', table), '--base-epoch', 2] + ['--dry-run'] * IS_CONTROL
    result = cluster.cli.run_with_address(SPARE_ID, 'config', 'apply', *flags, check=False)
    is_refused = result.exit_status != 0 and f'"{dropped.name}"' in result.stderr and '--drop-inhibits' in result.stderr
    if is_refused == IS_CONTROL:
        errors.append(f'table without {dropped.name}: exit_status={result.exit_status} {result.stderr}')
grid.send_order(64_000)
wait_until(lambda: neighbor.is_open)
time.sleep(2)
if not IS_CONTROL and inhibited.opening_count + removed.opening_count:
    errors.append(f'expected closed inhibited breakers, got {grid.format_state()}')
report_result(errors, '; '.join(errors) or 'no table has lost an inhibit')
