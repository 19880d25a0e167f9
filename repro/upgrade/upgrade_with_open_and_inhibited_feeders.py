#!/usr/bin/python3
# Upgrades from: 55b1d67d f25f110d
"""A cluster with a feeder table is upgraded by a full stop, during an order of 24 MW and a hold of 16 MW. One feeder and one site are
inhibited, and a third site is in maintenance. Afterwards, the site with the inhibited feeder gets a new disk.

Expected: no breaker moves during the upgrade. The history, the order, the hold, the inhibits and the maintenance are kept, the
inhibit also with the new disk, and a release closes all breakers. The earlier release refuses the converted directory.
Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too.
"""
import time

from harness.grid import Feeder, Grid
from harness.scenarios.upgrade import list_outcomes
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import get_slot, poll_until, wait_until

ORDER_KW, HOLD_KW, HOLDER, INHIBITED_SITE, MAINTENANCE_SITE = 24_000, 16_000, 1, 5, 7
inhibited = Feeder(6, 8000, 1)
grid = Grid(8, 1, [inhibited, Feeder(INHIBITED_SITE, 8000, 1), Feeder(MAINTENANCE_SITE, 8000, 1)] + [Feeder(site, 8000, 2 + site) for site in range(5)],
            ['--breaker-timeout', '3s'], binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster, running = grid.cluster, range(MAINTENANCE_SITE)
grid.start_cluster()
first_slot = get_slot()
grid.set_inhibit(inhibited)
cluster.cli.run_with_address(INHIBITED_SITE, 'inhibit', 'on')
cluster.cli.run_with_address(MAINTENANCE_SITE, 'maintenance', 'on')
cluster.modbus.write_confirmed_proposal(HOLDER, HOLD_KW)
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
time.sleep(2)
slot_range = (first_slot, get_slot() - 2)
wait_until(lambda: all(row[1] != 'pending' for row in list_outcomes(cluster, 0, slot_range)))


def describe_state() -> dict[str, object]:
    status = cluster.http.get_status(0)
    return {
        'operation_counts': [len(feeder.position_changes) for feeder in grid.feeders],
        'commands': [feeder.command for feeder in grid.feeders if feeder.site in running],
        'shed_kw': grid.get_fleet()['shed_kw'], 'order_kw': status['order']['setpoint_kw'], 'in_maintenance': status['in_maintenance'],
        'inhibits': [(reply['inhibited'], reply['feeders'][0]['inhibited']) for reply in (cluster.http.get_json(i, '/v1/feeders') for i in cluster.ids)],
        'history': hash(tuple(list_outcomes(cluster, 0, slot_range))),
    }


before = describe_state()
cluster.stop_nodes(cluster.committee)
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(ORDER_KW, running)
time.sleep(8)
after = describe_state()
errors = [f'{key}={after[key]}, expected {value}' for key, value in before.items() if after[key] != value]

cluster.kill_nodes([inhibited.site])
cluster.binary = OLD_BINARY
cluster.start_nodes([inhibited.site])
if not poll_until(lambda: cluster.processes[inhibited.site].poll() == 2, 10):
    errors.append('the earlier release has not refused the directory')
cluster.kill_nodes([inhibited.site])
cluster.disks.erase_data([inhibited.site])
cluster.binary = BINARY
cluster.start_nodes([inhibited.site])
cluster.wait_for_output(ORDER_KW, running)
cluster.cli.run_with_address(0, 'order', 0, '--slot-count', 1)
time.sleep(4)
if not cluster.has_output(HOLD_KW, running) or grid.sum_off_kw() < HOLD_KW:
    errors.append(f'expected the hold of {HOLD_KW} kW, got {grid.format_state()}')
grid.send_release()
if not poll_until(lambda: not grid.list_open_feeders(), 15) or inhibited.command != 'none':
    errors.append(f'expected closed breakers and no command for the inhibited one, got command={inhibited.command} {grid.format_state()}')
report_result(errors, '; '.join(errors) or f'kept: {after}')
