#!/usr/bin/python3
"""Breakers shed an order of 30 MW on links with a declared delay of 60 ms (--delay=N). The order is released. There is no fault.
Expected: no status reports a shortfall while open breakers cover its output. --control omits the release."""
import random
import tempfile
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.feeders import Feeder, Switchgear, write_feeder_table
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import start_thread, wait_until

ORDER_KW = 30000


class Gateways(Switchgear):
    def redraw_loads(self, *_: float) -> None:
        for feeder in self.feeders:
            feeder.load_kw = feeder.metered_kw = feeder.nominal_kw


sites = [[Feeder(5000, '1') for _ in range(3)] for _ in range(7)]
with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    write_feeder_table(table.name, sites)
    cluster = Cluster(7, 1, ['--feeders', table.name, '--breaker-timeout', '2s'])
cluster.edit_cluster_file(lambda text: set_key(text, 'delay_ms', get_option('delay', 60)))
cluster.start_and_wait_for_output(0)
gateways = Gateways(cluster.modbus, sites, random.Random(1))
time.sleep(1)
cluster.cli.run_with_id(0, 'order', ORDER_KW)
wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
time.sleep(4)
if not IS_CONTROL:
    start_thread(cluster.cli.run_with_id, 0, 'release')
false_alarms, deadline = [], time.time() + 5
while time.time() < deadline:
    status = cluster.http.get_status(1)
    if status['balance']['feeders']['shortfall_kw'] and gateways.sum_off_kw() >= status['output']['setpoint_kw']:
        false_alarms.append((time.time(), status['output']['valid'], status['balance']))
    time.sleep(0.02)
if false_alarms:
    report_result(True, f'expected no shortfall with {ORDER_KW} kW off, got for {false_alarms[-1][0] - false_alarms[0][0]:.2f} s: '
                        f'valid={false_alarms[0][1]} balance={false_alarms[0][2]}')
report_result(False, 'no status reported a false shortfall')
