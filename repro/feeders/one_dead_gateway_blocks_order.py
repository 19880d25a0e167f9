#!/usr/bin/python3
"""One site has all of priority 1, 8 feeders of 20 MW, and its gateway is down. Three working sites have priority 2.

Expected: the feeders that do not report open are replaced, so an order of 15 MW is shed within 25 s, and the gateway's return opens no more.
With --control, that gateway works. --count=N sets its number of feeders.
"""
import random
import tempfile
import time

from harness.cluster import Cluster
from harness.feeders import Feeder, Switchgear, write_feeder_table
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import poll_until

FEEDER_KW, ORDER_KW, FAILED_SITE = 20000, 15000, 1
failed_sites = set() if IS_CONTROL else {FAILED_SITE}


class Gateways(Switchgear):
    def redraw_loads(self, *_: float) -> None:
        for feeder in self.feeders:
            feeder.load_kw = feeder.metered_kw = feeder.nominal_kw

    def exchange_registers(self, i: int) -> None:
        if self.sites[i] and i not in failed_sites:
            super().exchange_registers(i)


sites = [[Feeder(FEEDER_KW, '1' if i == FAILED_SITE else '2') for _ in range(count)] for i, count in enumerate((0, get_option('count', 8), 2, 2, 2))]
with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    write_feeder_table(table.name, sites)
    cluster = Cluster(5, 1, ['--feeders', table.name])
cluster.start_and_wait_for_output(0)
gateways = Gateways(cluster.modbus, sites, random.Random(1))
time.sleep(1)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
is_shed = poll_until(lambda: gateways.sum_off_kw() >= ORDER_KW, 25)
time.sleep(1)
off_kw, shortfall_kw = gateways.sum_off_kw(), cluster.http.get_json(0, '/v1/fleet')['shortfall_kw']
failed_sites.clear()
time.sleep(3)
report_result(not is_shed or gateways.sum_off_kw() != FEEDER_KW,
              f'expected {FEEDER_KW} kW off, got {off_kw} kW with shortfall_kw={shortfall_kw}, '
              f'and {gateways.sum_off_kw()} kW once all gateways work')
