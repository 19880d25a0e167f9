#!/usr/bin/python3
"""While 80,000 kW are shed and one site is cut off, its sheddable_kw rises from 20,000 to 100,000. The other sites' shares fall, and its own stays.

Expected (O18): the event report states the load that no site took.
--control: the site is not cut off.
"""
import re
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot

cluster = Cluster(8, 2, ['--zones', '8', '--sheddable-kw', '20000'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
assert cluster.http.put_proposal(1, 80000, 100000).status == 200
cluster.wait_for_output(80000)
time.sleep(1)
first_slot = get_slot()
if not IS_CONTROL:
    firewall.isolate_nodes([5])
time.sleep(2)
document = cluster.cli.show_document(0)
find_entry(document, 5)['sheddable_kw'] = 100000
cluster.cli.apply_document(0, document)
time.sleep(4)
missing_kw = 80000 - sum(cluster.http.get_json(i, '/v1/output')['output']['share_kw'] for i in cluster.ids)
time.sleep(1)
last_slot = get_slot()
firewall.clear_rules()
cluster.wait_for_output(80000)
time.sleep(2)
text = cluster.cli.run_command('record', '--config', cluster.config_path, '--from', first_slot, '--to', last_slot).text
print(text)
reported_kw = max(map(int, re.findall(r'(?:NOT TAKEN by any site: up|Up) to (\d+)', text)), default=0)
report_result(abs(reported_kw - missing_kw) > 8, f'expected a report of {missing_kw} kW that no site took, got {reported_kw} kW')
