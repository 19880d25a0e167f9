#!/usr/bin/python3
"""The LAN of an IEC 104 master fails for 7.5 s, and a report is lost meanwhile. After the recovery, the master sends a new command for 8,000 kW.
Expected (G15): it acts within 2 s. In the control, no report is sent during the failure."""
from harness import *

SOURCE_HOST, SITE, OBSERVER, KILOWATTS, OUTAGE_S = '127.0.0.9', 4, 0, 8000, 7.5


def receive_frames():
    while True:
        master.receive_frame(60)


cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
master = IEC104Master(SITE, SOURCE_HOST)
threading.excepthook = lambda _: None
start_thread(receive_frames)
time.sleep(2)
run_nft(f'add rule inet probe input ip daddr {SOURCE_HOST} drop; add rule inet probe input ip saddr {SOURCE_HOST} drop')
recovery_time = time.time() + OUTAGE_S
if not IS_CONTROL:
    assert cluster.put_proposal(1, 100)[0] == 200
time.sleep(recovery_time - time.time())
cluster.clear_rules()
time.sleep(0.2)
start = time.time()
master.send_asdu(struct.pack('<BBBBHHBfB', 50, 1, 6, 0, 1, 2000, 0, KILOWATTS, 0))
while time.time() < start + 15 and cluster.read_output(OBSERVER)[0] != KILOWATTS:
    time.sleep(0.02)
delay_s = time.time() - start
report_result(delay_s > 2, f'delay of a command on the recovered LAN: expected at most 2 s, got {delay_s:.2f} s')
