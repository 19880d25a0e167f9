#!/usr/bin/python3
"""While 80,000 kW are shed and one site is cut off, its sheddable_kw rises from 20,000 to 100,000. The other sites' shares fall, and its own stays.

Expected (O18): the event report states the load that no site took.
--control: the site is not cut off.
"""
from harness import *

cluster = Cluster(8, 2, ['--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.put_proposal(1, 80000)[0] == 200
cluster.wait_for_output(80000)
time.sleep(1)
first_slot = get_slot()
if not IS_CONTROL:
    cluster.isolate_nodes([5])
time.sleep(2)
document = cluster.show_configuration(0)
find_entry(document, 5)['sheddable_kw'] = 100000
cluster.apply_configuration(0, document)
time.sleep(4)
missing_kw = 80000 - sum(cluster.get_json(i, '/v1/output')['output']['share_kw'] for i in cluster.ids)
time.sleep(1)
last_slot = get_slot()
cluster.clear_rules()
cluster.wait_for_output(80000)
time.sleep(2)
text = cluster.run_checked('record', '--config', cluster.initial_file, '--from', first_slot, '--to', last_slot)
print(text)
reported_kw = max(map(int, re.findall(r'(?:NOT TAKEN by any site: up|Up) to (\d+)', text)), default=0)
report_result(abs(reported_kw - missing_kw) > 8, f'expected a report of {missing_kw} kW that no site took, got {reported_kw} kW')
