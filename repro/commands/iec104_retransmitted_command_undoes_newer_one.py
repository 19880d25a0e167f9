#!/usr/bin/python3
"""The LAN of an IEC 104 master fails for 5 s, just before its time-tagged release. Without a reply, the operator orders 60,000 kW through
another controller 2 s later, which succeeds. TCP then retransmits the release, whose time tag precedes that order by 2 s.
Expected: the output stays at 60,000 kW, because a delayed command cannot undo a newer one. In the control, the LAN does not fail."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.operator_clients import OperatorMaster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

SOURCE_HOST, SITE, OTHER_SITE, OLD_KW, NEW_KW, OUTAGE_S = '127.0.0.9', 4, 0, 10000, 60000, 5

cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.node_flags = [f'--iec104-operators={SOURCE_HOST}']
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(OTHER_SITE, 'order', OLD_KW)
master = OperatorMaster(SITE, SOURCE_HOST)
master.receive_for(1)
master.send_release(is_select=True, has_time_tag=True)
assert master.receive_reply() == 'positive', 'the select command was refused'

if not IS_CONTROL:
    firewall.add_rules(f'ip daddr {SOURCE_HOST} drop', f'ip saddr {SOURCE_HOST} drop')
outage_start = time.time()
master.send_release(is_select=False, has_time_tag=True)
time.sleep(2)
cluster.cli.run_with_address(OTHER_SITE, 'order', NEW_KW)
time.sleep(max(0, outage_start + OUTAGE_S - time.time()))
assert cluster.modbus.read_output(OTHER_SITE).kilowatts == NEW_KW, f'the order of {NEW_KW} kW is not applied'
firewall.clear_rules()

try:
    reply = master.receive_reply()
except ConnectionError:
    reply = 'a closed connection'
outputs_kw = list(dict.fromkeys(cluster.modbus.list_outputs_kw(OTHER_SITE, duration_s=3)))
report_result(outputs_kw != [NEW_KW], f'outputs after the outage: expected [{NEW_KW}] kW, got {outputs_kw}; the reply to the older release is {reply}')
