#!/usr/bin/python3
"""The controllers start with clocks that are 25 s ahead, and an order opens feeders. The cluster is rewound, and the
order is released. A second event then takes place under correct clocks. The report covers the time from the start
of the second event until after the wrong time of the first one.

Expected: the report has the energy of the second event, and no feeder is still off.
--control uses correct clocks, and a full stop without a rewind. --second-event=0 omits the second event.
"""
import json
import math
import pathlib
import tempfile
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, start_thread, wait_until

SITE_COUNT, FEEDER_KW, ORDER_KW, CLOCK_OFFSET_S = 5, 5000, 25000, 25
with tempfile.TemporaryDirectory() as directory:
    table_path = pathlib.Path(directory, 'feeders.csv')
    table_path.write_text('site,feeder,nominal_kw,priority\n' +
                          ''.join(f'controller-{i},main,{FEEDER_KW},1\n' for i in range(SITE_COUNT)))
    cluster = Cluster(SITE_COUNT, 1, ['--feeders', table_path, '--breaker-timeout', '3s'], clients=HTTP_OUTPUTS)
is_open = [False] * SITE_COUNT


def follow_commands(i: int) -> None:
    """Operate the breaker of site i, and report its readings."""
    while True:
        for feeder in cluster.http.get_json(i, '/v1/feeders').get('feeders', []):
            is_open[i] = is_open[i] if feeder['command'] == 'none' else feeder['command'] == 'open'
            reading = {'measured_kw': 0 if is_open[i] else FEEDER_KW, 'breaker': 'open' if is_open[i] else 'closed'}
            cluster.http.send_request(i, 'PUT', '/v1/feeders/main', reading, 2)
        time.sleep(0.2)


def open_feeders() -> None:
    cluster.cli.run_with_address(0, 'order', ORDER_KW)
    wait_until(lambda: all(is_open))


def close_feeders() -> None:
    cluster.cli.run_with_address(0, 'release')
    wait_until(lambda: not any(is_open))


for site in cluster.ids:
    start_thread(follow_commands, site)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else CLOCK_OFFSET_S)
cluster.wait_for_output(0)
open_feeders()
report_time_s = time.time() + CLOCK_OFFSET_S + 8
time.sleep(1)
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_and_wait_for_output(ORDER_KW)
close_feeders()
time.sleep(2)

first_slot, expected_mwh = get_slot(), 0.0
if get_option('second-event', 1):
    open_feeders()
    start_s = time.time()
    time.sleep(8)
    close_feeders()
    expected_mwh = ORDER_KW * (time.time() - start_s) / 3.6e6
time.sleep(max(1, report_time_s - time.time()))
result = cluster.cli.run_command('record', '--config', cluster.config_path, '--from', first_slot, '--json')
report = json.loads(result.stdout)
recorded_mwh = sum(site['shed_mwh'] or 0 for site in report['sites'])
still_off_count = sum(feeder['still_off'] for feeder in report.get('feeders', []))
report_result(still_off_count or not math.isclose(recorded_mwh, expected_mwh, rel_tol=0.15),
              f'expected shed_mwh={expected_mwh:.4f} and no feeder still off, '
              f'got shed_mwh={recorded_mwh:.4f} and still_off_count={still_off_count}')
