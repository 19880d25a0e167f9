#!/usr/bin/python3
"""The LAN of an IEC 104 master fails for 7.5 s, and a report is lost meanwhile. After the recovery, the master sends a new command for 8,000 kW.
Expected (G15): it acts within 2 s. In the control, no report is sent during the failure."""
import threading
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master, encode_setpoint, receive_frames_and_repeat_after_reset
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import start_thread

SOURCE_HOST, SITE, OBSERVER, KILOWATTS, OUTAGE_S = '127.0.0.9', 4, 0, 8000, 7.5

cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
master = IEC104Master(SITE, SOURCE_HOST)
threading.excepthook = lambda _: None
start_thread(lambda: receive_frames_and_repeat_after_reset(master, SITE, KILOWATTS))
time.sleep(2)
firewall.add_rules(f'ip daddr {SOURCE_HOST} drop', f'ip saddr {SOURCE_HOST} drop')
recovery_time = time.time() + OUTAGE_S
if not IS_CONTROL:
    assert cluster.http.put_proposal(1, 100).status == 200
time.sleep(recovery_time - time.time())
firewall.clear_rules()
time.sleep(0.2)
start = time.time()
master.send_asdu(encode_setpoint(KILOWATTS))
while time.time() < start + 15 and cluster.modbus.read_output(OBSERVER).kilowatts != KILOWATTS:
    time.sleep(0.02)
delay_s = time.time() - start
report_result(delay_s > 2, f'delay of a command on the recovered LAN: expected at most 2 s, got {delay_s:.2f} s')
