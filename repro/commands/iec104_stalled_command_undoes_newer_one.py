#!/usr/bin/python3
"""Controller 4 stalls for 2 s just before the execute command of an IEC 104 order of 10,000 kW reaches its host. Without a reply, the
operator orders 60,000 kW through controller 0, which succeeds. The master sends TESTFR act after t3 = 1 s, as docs/wiring.md advises.
Expected: the output stays at 60,000 kW, because a delayed command cannot undo a newer one. In the control, the master sends no test frame."""
import signal
import time

from harness.cluster import Cluster
from harness.operator_clients import OperatorMaster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

SITE, OTHER_SITE, OLD_KW, NEW_KW, T3_S, STALL_S = 4, 0, 10000, 60000, 1, 2
# The older order is refused if the controller needs over 1 s to be armed again.
ATTEMPT_COUNT = 5

cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.node_flags = ['--iec104-operators=127.0.0.1']
cluster.start_and_wait_for_output(0)
master = OperatorMaster(SITE)

for attempt in range(1, ATTEMPT_COUNT + 1):
    cluster.cli.run_with_address(OTHER_SITE, 'release')
    cluster.wait_for_output(0)
    master.receive_for(2)
    master.send_order(OLD_KW, is_select=True)
    assert master.receive_reply() == 'positive', 'the select command was refused'

    cluster.signal_nodes([SITE], signal.SIGSTOP)
    stall_start = time.time()
    master.send_order(OLD_KW, is_select=False)
    time.sleep(0.3)
    cluster.cli.run_with_address(OTHER_SITE, 'order', NEW_KW)
    time.sleep(max(0, stall_start + T3_S - time.time()))
    if not IS_CONTROL:
        master.send_test_frame()
    time.sleep(max(0, stall_start + STALL_S - time.time()))
    assert cluster.modbus.read_output(OTHER_SITE).kilowatts == NEW_KW, f'the order of {NEW_KW} kW is not applied'
    cluster.signal_nodes([SITE], signal.SIGCONT)
    # An immediate S frame for the station's first report could have the effect of the test frame.
    time.sleep(0.3)

    reply = master.receive_reply()
    lowest_kw = min(cluster.modbus.list_outputs_kw(OTHER_SITE, duration_s=2))
    print(f'attempt {attempt}: the reply to the older order is {reply}')
    if lowest_kw < NEW_KW:
        break
report_result(lowest_kw < NEW_KW, f'lowest output after the stall: expected {NEW_KW} kW, got {lowest_kw} kW')
