#!/usr/bin/python3
"""An order has opened feeders for 4 s. The operator asks for a report whose --to is one hour in the future.

Expected: the range is refused, or the energy is that of the time that has passed, as it is for shares.
--control omits --to.
"""
import json
import pathlib
import tempfile
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, wait_until

SITE_COUNT, FEEDER_KW, ORDER_KW = 3, 5000, 15000
with tempfile.TemporaryDirectory() as directory:
    table_path = pathlib.Path(directory, 'feeders.csv')
    table_path.write_text('site,feeder,nominal_kw,priority\n' +
                          ''.join(f'controller-{i},main,{FEEDER_KW},1\n' for i in range(SITE_COUNT)))
    cluster = Cluster(SITE_COUNT, 1, ['--feeders', table_path, '--breaker-timeout', '3s'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
cluster.cli.run_with_address(0, 'order', ORDER_KW)
for i in cluster.ids:
    wait_until(lambda: cluster.http.get_json(i, '/v1/feeders')['feeders'][0]['command'] == 'open')
    cluster.http.send_request(i, 'PUT', '/v1/feeders/main', {'measured_kw': 0, 'breaker': 'open'})
time.sleep(4)
end_flags = [] if IS_CONTROL else ['--to', get_slot(3600)]
result = cluster.cli.run_command('record', '--config', cluster.config_path, '--from', first_slot, *end_flags, '--json', check=False)
if result.exit_status == 2 and not IS_CONTROL:
    report_result(False, f'the range was refused: {result.stderr}')
max_mwh = ORDER_KW * (time.time() - first_slot / 4) / 3.6e6
recorded_mwh = sum(site['shed_mwh'] for site in json.loads(result.stdout)['sites'])
report_result(recorded_mwh > max_mwh, f'expected shed_mwh of at most {max_mwh:.3f}, got {recorded_mwh:.3f} with exit_status={result.exit_status}')
