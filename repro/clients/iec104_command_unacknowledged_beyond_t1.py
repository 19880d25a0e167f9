#!/usr/bin/python3
"""Two sites are down (n = 9, t = 2), and a third one's offers are lost. Its IEC 104 master writes 1 kW after connecting, as docs/wiring.md says.
Expected: the station acknowledges that I frame within the master's t1 of 2 s, which the same page prescribes. Otherwise the master
must close the connection. The control has no fault."""
from harness import *

SITE, DOWN_IDS = 5, [6, 7]
cluster = Cluster(9, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
if not IS_CONTROL:
    cluster.kill_nodes(DOWN_IDS)
    cluster.drop_offers(SITE)
time.sleep(4)
delays_s = []
for _ in range(3):
    master = IEC104Master(SITE)
    start = time.time()
    master.send_asdu(struct.pack('<BBBBHHBfB', 50, 1, 6, 0, 1, 2000, 0, 1, 0))
    while (frame := master.receive_frame(15))[2] & 3 == 3 or frame[4:6] != struct.pack('<H', 2):
        pass
    delays_s.append(round(time.time() - start, 2))
    master.socket.close()
    time.sleep(0.3)
assert IS_CONTROL or cluster.count_drops(), 'no offer was dropped'
report_result(max(delays_s) > 2, f'seconds until N(R)=1: expected at most 2, got {delays_s}')
