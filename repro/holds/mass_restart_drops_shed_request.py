#!/usr/bin/python3
# Runs alone: 72 processes
"""17 of 72 sites on links of 900 kbit/s restart, and their horizon reads are slow. Meanwhile 36 other sites write standing
proposals. The highest, 90,000 kW, becomes the valid output. Its site keeps running, but its next offers are lost.
Expected ("silence never restores load"): the output stays at 90,000 kW.

--control omits the restarts.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import start_thread, wait_until

PROBE_REPLIES = '@th,67,5 12'
RESTART_COUNT, HIGHEST_KW, LOW_KW, SLOT_COUNT = 17, 90000, 1000, 400

firewall.create_table()
cluster = Cluster(72, 9, ['--rate-kbit-s', 900, '--zones', 24], clients=HTTP_OUTPUTS)
writer_sites, observer = cluster.ids[0::2], cluster.committee[0]
restarted_sites = [i for i in cluster.ids[1::2] if i not in cluster.committee][:RESTART_COUNT]
highest_site = [i for i in writer_sites if i not in cluster.committee][-1]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0, timeout_s=40)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes(restarted_sites)
    time.sleep(2)
    firewall.drop_datagrams(cluster.ids, restarted_sites, PROBE_REPLIES)
    cluster.start_nodes(restarted_sites)
    wait_until(lambda: all(cluster.http.get_status(i) for i in restarted_sites))
    time.sleep(0.3)
for i in writer_sites:
    start_thread(cluster.http.put_proposal, i, HIGHEST_KW if i == highest_site else LOW_KW + i, SLOT_COUNT)
wait_until(lambda: cluster.modbus.read_output(observer).kilowatts == HIGHEST_KW, 5, 0.01)
firewall.drop_datagrams([highest_site], cluster.ids, firewall.OFFERS)
trace = cluster.modbus.trace_output(observer, 4)
report_result(any(output and output.kilowatts < HIGHEST_KW for _, output in trace),
              f'expected {HIGHEST_KW} kW throughout, got (elapsed_ms, (kilowatts, is_valid, is_armed, has_output)): {trace}')
