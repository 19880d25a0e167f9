#!/usr/bin/python3
"""The LAN fails in both directions. An IEC 104 master sends 80,000 kW, and closes after 1 s. The LAN then recovers, but loses every FIN,
and the station's data for 3 s. Expected: the command does not run, because its master has closed (F10).
In the control the master stays connected, and its command must run."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master, can_limit_backoff, encode_setpoint, receive_frames_and_repeat_after_reset
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import start_thread, wait_until

SOURCE_HOST, SITE, OBSERVER, KILOWATTS = '127.0.0.9', 4, 0, 80000
cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)

master = IEC104Master(SITE, SOURCE_HOST)
assert master.send_setpoint(0), 'the proposal of 0 kW was refused'
while master.receive_frame()[8] != 10:
    pass
time.sleep(0.3)
firewall.add_rules(f'ip saddr {SOURCE_HOST} drop')
master.send_asdu(encode_setpoint(KILOWATTS))
time.sleep(1)
if not IS_CONTROL:
    master.socket.close()
elif not can_limit_backoff():
    start_thread(lambda: receive_frames_and_repeat_after_reset(master, SITE, KILOWATTS))
DROP_FINS = f'ip saddr {SOURCE_HOST} tcp flags & fin != 0 drop'
DROP_DATA = f'ip daddr {SOURCE_HOST} tcp flags & psh != 0 counter drop'
firewall.replace_rules(DROP_FINS, DROP_DATA)
wait_until(lambda: firewall.count_drops() >= 1)
time.sleep(3)
firewall.replace_rules(DROP_FINS)
if IS_CONTROL:
    cluster.wait_for_output(KILOWATTS)
else:
    time.sleep(3)
actual, expected = cluster.modbus.read_output(OBSERVER).kilowatts, KILOWATTS if IS_CONTROL else 0
report_result(actual != expected, f'output after the retransmission: expected {expected} kW, got {actual}')
