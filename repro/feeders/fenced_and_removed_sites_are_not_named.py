#!/usr/bin/python3
"""Two sites have an open feeder each. One is removed, and the clock of the other becomes wrong. The operator then releases.

Expected (N874, N878): the reply has the load of both as stranded, and the fleet's feeders name both sites.
With --control, both sites are stopped instead.
"""
import re

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

FEEDER_KW, FENCED_ID, REMOVED_ID = 8000, 5, 6
grid = Grid(7, 1, [Feeder(FENCED_ID, FEEDER_KW, 1), Feeder(REMOVED_ID, FEEDER_KW, 1)] + [Feeder(site, FEEDER_KW, 2) for site in (2, 3, 4)])
cluster = grid.cluster
grid.start_cluster(clock_offset_s=1e-6)
grid.send_order(2 * FEEDER_KW)


def list_sites():
    return {site['id']: site for site in cluster.http.get_json(0, '/v1/fleet/feeders')['sites']}


def wait_for_absent_load(state):
    def has_load():
        fleet = grid.get_fleet()
        return fleet['site_counts'][state] and fleet['shed_kw'] + fleet['stranded_kw'] == grid.sum_off_kw()
    wait_until(has_load, 30)


wait_until(lambda: all(list_sites()[site]['shed_kw'] == FEEDER_KW for site in (FENCED_ID, REMOVED_ID)), 30)
cluster.stop_nodes([REMOVED_ID])
wait_for_absent_load('down')
if IS_CONTROL:
    cluster.stop_nodes([FENCED_ID])
    wait_until(lambda: grid.get_fleet()['site_counts']['down'] == 2 and list_sites()[FENCED_ID]['source'] == 'witness', 30)
else:
    cluster.cli.apply_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {REMOVED_ID},.*|  {REMOVED_ID};.*)\n', '', text))
    cluster.http.wait_for_stage(0, 'stable')
    wait_until(lambda: grid.get_fleet()['stranded_kw'] >= FEEDER_KW, 30)
    cluster.set_clock_offset(FENCED_ID, 2)
    wait_until(lambda: cluster.http.get_json(0, '/v1/fleet?sites=absent')['sites'], 30)
reply_kw = cluster.http.send_request(0, 'POST', '/v1/release').body.get('balance', {}).get('stranded_kw', 0)
wait_until(lambda: grid.get_fleet()['stranded_kw'] == 2 * FEEDER_KW == grid.sum_off_kw(), 30)
states = {site: entry['state'] for site, entry in list_sites().items()}
report_result(reply_kw < 2 * FEEDER_KW or REMOVED_ID not in states, f'expected at least {2 * FEEDER_KW} kW and site {REMOVED_ID}, got reply_kw={reply_kw} states={states}')
