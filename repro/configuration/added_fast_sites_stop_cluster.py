#!/usr/bin/python3
"""A cluster of 12 (t = 3, max_excluded = 6) adds 6 sites with faster links, which start later. All datagrams are then dropped for 3 s.

Expected (G21, C4): service returns within 2 s of the repair, because all acceptors run; this script allows 60 s. A refusal of the change is also correct.
--control: the added sites have the default link.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(12, 3, ['--zones', '12', '--sheddable-kw', '20000'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
document = cluster.cli.show_document(0) | {'max_excluded': 6, 'link_classes': {'fibre': {'rate_kbit_s': 10000, 'delay_ms': 2, 'budget_per_slot': 512}}}
for _ in range(6):
    add_entry(document, sheddable_kw=20000, **({} if IS_CONTROL else {'link': 'fibre'}))
result = cluster.cli.apply_document(0, document, check=False)
print(result.text)
if result.exit_status != 0:
    report_result(False, 'expected a refusal or a recovery, got a refusal')
cluster.http.wait_for_stage(0, 'stable')
assert cluster.http.put_proposal(0, 50000, 100000).status == 200
cluster.wait_for_output(50000)

firewall.drop_all_datagrams()
time.sleep(3)
firewall.clear_rules()
repair_time = time.time()
has_recovered = poll_until(lambda: cluster.has_output(50000), 60)
cluster.http.print_statuses([0])
report_result(not has_recovered, f'expected valid outputs within 2 s of the repair, got has_recovered={has_recovered} after {time.time() - repair_time:.1f} s')
