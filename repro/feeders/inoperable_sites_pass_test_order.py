#!/usr/bin/python3
"""Of five sites with a feeder each, one is inhibited, and one has no gateway.
Expected (G1): `order --test` fails, and names both. Their load is not available. --control omits the faults."""
import json
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result

FEEDER_KW, INHIBITED_SITE, SITE_WITHOUT_GATEWAY = 8000, 1, 2
feeders = [Feeder(site, FEEDER_KW) for site in range(5)]
grid = Grid(5, 1, feeders)
grid.start_cluster()
expected = {} if IS_CONTROL else {INHIBITED_SITE: 'inhibited', SITE_WITHOUT_GATEWAY: 'no_gateway'}
if not IS_CONTROL:
    grid.cluster.cli.run_with_address(INHIBITED_SITE, 'inhibit', 'on')
    grid.silent_sites.add(SITE_WITHOUT_GATEWAY)
time.sleep(12)
result = grid.cluster.cli.run_with_address(0, 'order', FEEDER_KW, '--test', '--json', check=False)
reasons = {site['id']: site['reason'] for site in json.loads(result.stdout).get('inoperable', [])}
fleet = grid.get_fleet()
actual = (result.exit_status, reasons, fleet['available_kw'], fleet['feeders'].get('inoperable_site_count', 0))
expected_figures = (int(not IS_CONTROL), expected, (len(feeders) - len(expected)) * FEEDER_KW, len(expected))
report_result(actual != expected_figures, f'(exit status, reasons, available_kw, inoperable_site_count)={actual}, expected {expected_figures}')
