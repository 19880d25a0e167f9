#!/usr/bin/python3
"""The policy has a minimum hold, and more than max_excluded sites are paused. A relay asks for 80,000 kW, all links fail for 2 s, and the relay then asks for 0 kW.
The sites return 10 s later. Expected (P5, W1): the ended request, which no controller has applied, sheds nothing. --control leaves out the outage of 2 s."""
from harness import *

cluster = Cluster(16, 2, ['--min-hold', '10m'])
relay_site, absent_sites = 7, [8, 9, 11, 12, 13]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
cluster.signal_nodes(absent_sites, signal.SIGSTOP)
time.sleep(5)
wait_until(lambda: cluster.put_proposal(relay_site, 80000)[0] == 200)
time.sleep(1)
if not IS_CONTROL:
    cluster.drop_datagrams(cluster.ids, cluster.ids)
time.sleep(2)
cluster.clear_rules()
time.sleep(3)
cluster.end_request_while_disarmed(relay_site)
time.sleep(10)
assert cluster.read_output(relay_site)[:3] == (0, 0, 0), cluster.read_output(relay_site)
cluster.signal_nodes(absent_sites, signal.SIGCONT)
changes = cluster.trace_output(relay_site, 12)
highest_kw = max(output[0] for _, output in changes if output)
assert any(output[2] for _, output in changes if output), f'never armed: {changes}'
print(changes, cluster.get_summary(relay_site))
report_result(highest_kw > 0, f'expected highest_output_kw=0, got highest_output_kw={highest_kw}')
