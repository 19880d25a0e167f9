#!/usr/bin/python3
"""A site enters maintenance during an order of 30 MW with feeders. The order is released, and all breakers close.
With --stuck=1, it enters maintenance at 0 kW, and 30 MW are then ordered while no breaker opens.
Expected: its balance.feeders.shortfall_kw is null, or equals that of a site in service. --control omits the maintenance."""
import random
import tempfile
import time

from harness.cluster import Cluster
from harness.feeders import Feeder, Switchgear, write_feeder_table
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

ORDER_KW, SITE, IS_STUCK = 30000, 6, bool(get_option('stuck', 0))


class Gateways(Switchgear):
    def redraw_loads(self, *_: float) -> None:
        for feeder in self.feeders:
            feeder.load_kw = feeder.metered_kw = feeder.nominal_kw
            feeder.has_failed = IS_STUCK


sites = [[Feeder(5000, '1') for _ in range(3)] for _ in range(7)]
with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    write_feeder_table(table.name, sites)
    cluster = Cluster(7, 1, ['--feeders', table.name, '--breaker-timeout', '2s'])
cluster.start_and_wait_for_output(0)
gateways = Gateways(cluster.modbus, sites, random.Random(1))
time.sleep(1)
if not IS_STUCK:
    cluster.cli.run_with_id(0, 'order', ORDER_KW)
    wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
if not IS_CONTROL:
    cluster.cli.run_with_id(SITE, 'maintenance', 'on')
cluster.cli.run_with_id(0, *(['order', ORDER_KW] if IS_STUCK else ['release']))
time.sleep(12)
assert gateways.sum_off_kw() == 0, f'off_kw={gateways.sum_off_kw()}, expected 0'
expected, actual = (cluster.http.get_status(i)['balance']['feeders'] for i in (0, SITE))
alarms = [line for line in cluster.cli.run_with_id(SITE, 'status', check=False).text.splitlines() if 'SHORTFALL' in line]
report_result(actual['shortfall_kw'] not in (None, expected['shortfall_kw']), f'expected {expected}, got {actual} with alarms={alarms}')
