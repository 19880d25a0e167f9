#!/usr/bin/python3
"""Under restore_only_on_release, 25,000 kW are ordered, which opens the five feeders of priority 1. All controllers
stop, and `config offline` gives those feeders priority 4. `config apply` refuses the same table.

Expected: `config offline prepare` refuses it too, or no breaker closes before a release. --control changes
retention_slots instead of the table.
"""
import re
import time

from harness.cluster_file import set_key
from harness.http_gateways import Gateways, create_feeder_cluster, generate_rows, stop_cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW = 25000
rows = generate_rows(site_count=5, feeder_count=3)
cluster = create_feeder_cluster(5, 1, rows, ['--restore-only-on-release'])
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
time.sleep(2)
open_before = gateways.list_open()
stop_cluster(cluster)

text = cluster.cli.run_with_data_directory(0, 'config', 'show').stdout
edited = set_key(text, 'retention_slots', 20000000) if IS_CONTROL else re.sub(r'(?m)^(  \d;0;feeder-0;5000);1$', r'\1;4', text)
assert edited != text, 'the edit changes nothing'
try:
    cluster.cli.apply_offline(0, cluster.write_file('offline.yaml', edited))
except RuntimeError as error:
    assert not IS_CONTROL, error
    print(f'the change was refused: {error}')
cluster.start_and_wait_for_output(ORDER_KW)
time.sleep(8)
closed = [key for key in open_before if len(gateways.breakers[key].operation_times_s) > 1]
report_result(closed, f'expected the breakers {open_before} to stay open, got closed={closed} and open={gateways.list_open()}')
