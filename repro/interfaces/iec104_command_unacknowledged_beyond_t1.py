#!/usr/bin/python3
"""Two sites are down (n = 9, t = 2), and a third one's offers are lost. Its IEC 104 master writes 1 kW after connecting, as docs/wiring.md says.
Expected: the station acknowledges that I frame within the master's t1 of 2 s, which the same page prescribes. Otherwise the master
must close the connection. The control has no fault."""
import struct
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master, encode_setpoint
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

SITE, DOWN_IDS = 5, [6, 7]
cluster = Cluster(9, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes(DOWN_IDS)
    firewall.drop_datagrams([SITE], cluster.ids, firewall.OFFERS)
time.sleep(4)
delays_s = []
for _ in range(3):
    master = IEC104Master(SITE)
    start = time.time()
    master.send_asdu(encode_setpoint(1))
    while (frame := master.receive_frame(15))[2] & 3 == 3 or frame[4:6] != struct.pack('<H', 2):
        pass
    delays_s.append(round(time.time() - start, 2))
    master.socket.close()
    time.sleep(0.3)
assert IS_CONTROL or firewall.count_drops(), 'no offer was dropped'
report_result(max(delays_s) > 2, f'seconds until N(R)=1: expected at most 2, got {delays_s}')
