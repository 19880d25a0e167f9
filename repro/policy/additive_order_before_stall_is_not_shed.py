#!/usr/bin/python3
"""With order_mode add, a minimum hold of 120 s keeps 50,000 kW after their request has ended. Three sites are cut off, which disarms the
cluster. An order of 20,000 kW is decided in the first slots of that outage, and then all links fail for 12 s, before any slot is suspended.

Expected (H1): 70,000 kW after the repair, and no less than the held 50,000 kW once the order is lowered to 1 kW.
--control keeps the quorum. --on_release=1 uses restore_only_on_release. --outage_s=N sets the duration.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import sleep_until_offset, start_thread

HELD_KW, ORDER_KW = 50000, 20000
policy_flags = ['--restore-only-on-release'] if get_option('on_release', 0) else ['--min-hold', '120s']
cluster = Cluster(9, 1, ['--order-mode', 'add', *policy_flags])
writer, *cut_sites = cluster.list_others(cluster.committee)[-4:]
observer = cluster.committee[0]
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(writer, HELD_KW)
cluster.wait_for_output(HELD_KW)
cluster.modbus.write_confirmed_proposal(writer, 0)
time.sleep(4)


def send_order() -> None:
    print('order:', cluster.cli.run_with_address(observer, 'order', ORDER_KW, check=False).text)


sleep_until_offset(100)
firewall.isolate_nodes(cut_sites)
start_thread(send_order)
time.sleep(0.9)
if not IS_CONTROL:
    firewall.drop_all_datagrams()
time.sleep(get_option('outage_s', 12))
print('outputs in the outage:', [cluster.modbus.read_output(i).kilowatts for i in cluster.ids])
firewall.clear_rules()
print('(elapsed_ms, (kW, valid, armed, has_output)):', cluster.modbus.trace_output(observer, 10))
cluster.http.print_statuses([observer])
assert cluster.http.get_status(observer).get('order'), 'expected a standing order'
ordered_kw = cluster.read_valid_output(observer)
cluster.cli.run_with_address(observer, 'order', 1)
time.sleep(2)
lowered_kw = cluster.read_valid_output(observer)
report_result(ordered_kw != HELD_KW + ORDER_KW or lowered_kw < HELD_KW,
              f'expected {HELD_KW + ORDER_KW} kW and then {HELD_KW + 1} kW, got {ordered_kw} kW and {lowered_kw} kW')
