#!/usr/bin/python3
"""A site fails during an event of 50,000 kW, which then ends. Later, two more sites are cut off, which disarms the cluster.
A request for the same stage of 50,000 kW begins 0.1 s into that outage, and ends 1.5 s later. No site applies it.
5 s after its end, the first site returns. There is no restoration policy.

Expected (H17): the running sites keep 0 kW. --control gives the first event 49,000 kW. --cut=1 cuts the first site off instead of a crash.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.ended_rise import run_outage_with_ended_request
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import start_thread

STAGE_KW, IS_CUT = 50000, get_option('cut', 0)
first_event_kw = 49000 if IS_CONTROL else STAGE_KW
cluster = Cluster(9, 1, ['--delay-ms', get_option('delay_ms', 5)])
stale_site, writer, *cut_sites = cluster.list_others(cluster.committee)[-4:]
observer = cluster.committee[0]
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(writer, first_event_kw)
cluster.wait_for_output(first_event_kw)
time.sleep(1)
firewall.isolate_nodes([stale_site]) if IS_CUT else cluster.kill_nodes([stale_site])
time.sleep(2)
cluster.modbus.write_confirmed_proposal(writer, 0)
cluster.wait_for_output(0, cluster.list_others([stale_site]))
time.sleep(3)

traces = []
tracer = start_thread(lambda: traces.extend(cluster.modbus.trace_output(observer, 13)))
run_outage_with_ended_request(cluster, cut_sites, writer, STAGE_KW)
assert cluster.modbus.read_output(observer)[:3] == (0, 0, 0), 'expected a disarmed output of 0 kW'
if IS_CUT:
    firewall.clear_rules()
else:
    cluster.start_nodes([stale_site])
tracer.join()
print('(elapsed_ms, (kW, valid, armed, has_output)):', traces)
highest_kw = max(output.kilowatts for _, output in traces if output)
report_result(highest_kw > 0, f'expected 0 kW throughout at controller {observer}, got up to {highest_kw} kW')
