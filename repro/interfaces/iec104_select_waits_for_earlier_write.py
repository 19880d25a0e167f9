#!/usr/bin/python3
"""Two sites are down (n = 9, t = 2), and the station has --iec104-require-select. A master selects and executes 30,000 kW.
0.6 s later, without waiting for the replies, it selects 90,000 kW, and executes that when the selection is confirmed.
Expected: 90,000 kW is shed within 1.5 s of the select command (G15), as under bdbd3e2. The control crashes no controller."""
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master, encode_setpoint
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import wait_until

SITE, DOWN_IDS, OBSERVER, SELECT_BIT = 5, [6, 7], 8, 0x80
cluster = Cluster(9, 2, clients=ALL_PROTOCOLS)
cluster.start_nodes(cluster.ids, flags=['--iec104-require-select'])
cluster.wait_for_output(0)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes(DOWN_IDS)
time.sleep(4)
master = IEC104Master(SITE)


def select_and_execute(kilowatts):
    master.send_asdu(encode_setpoint(kilowatts, SELECT_BIT))
    while (frame := master.receive_frame(10))[2] & 1 or frame[6] != 50 or frame[-1] != SELECT_BIT:
        pass
    assert frame[8] == 7, f'reply to the select command: expected cause=7, got {frame[8]}'
    master.send_asdu(encode_setpoint(kilowatts))


select_and_execute(30000)
time.sleep(0.6)
start = time.time()
select_and_execute(90000)
wait_until(lambda: (cluster.modbus.read_output(OBSERVER) or [0])[0] == 90000)
delay_s = time.time() - start
report_result(delay_s > 1.5, f'delay of the second stage: expected at most 1.5 s, got {delay_s:.2f} s')
