#!/usr/bin/python3
# Upgrades from: f25f110d
"""A cluster with a feeder table is upgraded by a full stop at 0 kW. One feeder and one site are inhibited, and one
inhibit has ended. The breaker of the inhibited feeder is still open, and the inhibited site starts late. Afterwards,
the disks of three sites are replaced in turn.

Expected: no breaker moves during the upgrade, and the open one stays stranded. The inhibits are the same, also with the
new disks, and no site needs an operator. An order then opens exactly the feeders without an inhibit.
Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.timing import poll_until, wait_until

SIZE, FEEDER_KW, OPEN_SITE, INHIBITED_SITE, ENDED_SITE = 7, 8000, 4, 5, 6
grid = Grid(SIZE, 1, [Feeder(site, FEEDER_KW, 1 if site == OPEN_SITE else 2) for site in range(SIZE)], binary=BINARY if IS_CONTROL else OLD_BINARY)
cluster, left_open = grid.cluster, grid.feeders[OPEN_SITE]
grid.start_cluster()
grid.send_order(FEEDER_KW)
wait_until(lambda: left_open.is_open and grid.get_fleet()['shed_kw'] == FEEDER_KW)
grid.set_inhibit(left_open)
grid.send_release()
cluster.cli.run_with_address(INHIBITED_SITE, 'inhibit', 'on')
cluster.cli.run_with_address(ENDED_SITE, 'inhibit', 'on')
cluster.cli.run_with_address(ENDED_SITE, 'inhibit', 'off')
wait_until(lambda: grid.get_fleet()['stranded_kw'] == FEEDER_KW)
time.sleep(3)


def describe_state() -> dict[str, object]:
    replies = [cluster.http.get_json(site, '/v1/feeders') for site in cluster.ids]
    return {
        'operation_counts': [len(feeder.position_changes) for feeder in grid.feeders],
        'commands': [reply['feeders'][0]['command'] for reply in replies],
        'inhibits': [(reply['inhibited'], reply['feeders'][0]['inhibited']) for reply in replies],
        'problems': [reply.get('problem') for reply in replies],
        'stranded_kw': grid.get_fleet()['stranded_kw'],
    }


def list_differences(step: str) -> list[str]:
    poll_until(lambda: describe_state() == before, 15)
    return [f'{step}: {key}={value}, expected {before[key]}' for key, value in describe_state().items() if value != before[key]]


before = describe_state()
cluster.stop_nodes()
cluster.binary = BINARY
early_sites = [site for site in cluster.ids if site != INHIBITED_SITE]
cluster.start_nodes(early_sites)
cluster.wait_for_output(0, early_sites)
time.sleep(2)
cluster.start_nodes([INHIBITED_SITE])
cluster.wait_for_output(0)
errors = list_differences('upgrade')
for site in (OPEN_SITE, INHIBITED_SITE, ENDED_SITE):
    time.sleep(2)
    cluster.kill_nodes([site])
    cluster.disks.erase_data([site])
    cluster.start_nodes([site])
    cluster.wait_for_output(0)
    errors += list_differences(f'new disk of site {site}')
grid.send_order(SIZE * FEEDER_KW)
expected_commands = ['none' if site in (OPEN_SITE, INHIBITED_SITE) else 'open' for site in range(SIZE)]
if not poll_until(lambda: describe_state()['commands'] == expected_commands, 15):
    errors.append(f'order: expected the commands {expected_commands}, got {grid.format_state()}')
report_result(errors, '; '.join(errors) or f'kept: {before}')
