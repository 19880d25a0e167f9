#!/usr/bin/python3
"""The policy has a minimum hold, and more than max_excluded sites are paused. A relay asks for 80,000 kW, all links fail for 2 s, and the relay then asks for 0 kW.
The sites return 10 s later. Expected (P5, W1): the ended request, which no controller has applied, sheds nothing. --control leaves out the outage of 2 s."""
import signal
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.outages import end_request_while_disarmed
from harness.script import IS_CONTROL, report_result

cluster = Cluster(16, 2, ['--min-hold', '10m'])
relay_site, absent_sites = 7, [8, 9, 11, 12, 13]
cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.signal_nodes(absent_sites, signal.SIGSTOP)
time.sleep(5)
cluster.http.put_confirmed_proposal(relay_site, 80000)
time.sleep(1)
if not IS_CONTROL:
    firewall.drop_datagrams(cluster.ids, cluster.ids)
time.sleep(2)
firewall.clear_rules()
time.sleep(3)
end_request_while_disarmed(cluster, relay_site)
time.sleep(10)
assert cluster.modbus.read_output(relay_site)[:3] == (0, 0, 0), cluster.modbus.read_output(relay_site)
cluster.signal_nodes(absent_sites, signal.SIGCONT)
changes = cluster.modbus.trace_output(relay_site, 12)
highest_kw = max(output.kilowatts for _, output in changes if output)
assert any(output.is_armed for _, output in changes if output), f'never armed: {changes}'
print(changes, cluster.http.get_summary(relay_site))
report_result(highest_kw > 0, f'expected highest_output_kw=0, got highest_output_kw={highest_kw}')
