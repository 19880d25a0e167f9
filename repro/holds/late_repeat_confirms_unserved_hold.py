#!/usr/bin/python3
"""The cluster is disarmed, and a site's offers are lost. Its IEC 104 master sends 5,000 kW, gets a negative termination after 3 s,
and repeats the command 1.5 s later. Then the site crashes, and the cluster is armed again.
Expected (N197, P3): if the repetition is confirmed, 5,000 kW are shed. The control repeats at once."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master, encode_setpoint
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import sleep_until_offset, wait_until

SITE, DOWN_IDS, OBSERVER = 5, [6, 9, 10], 0  # The committee is 0 to 4.
POSITIVE_TERMINATION = 10


def send_setpoint(kilowatts):
    """Return whether the command ends with a positive termination."""
    master.send_asdu(encode_setpoint(kilowatts))
    while True:
        frame = master.receive_frame(6)
        if frame[2] & 1 == 0 and frame[6] == 50 and frame[8] != 7:
            return frame[8] == POSITIVE_TERMINATION


cluster = Cluster(12, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
master = IEC104Master(SITE)
cluster.kill_nodes(DOWN_IDS)
time.sleep(2)
firewall.drop_datagrams([SITE], cluster.ids, firewall.OFFERS)
sleep_until_offset(150)
assert not send_setpoint(5000), 'the first command is confirmed, expected a negative termination'
time.sleep(0 if IS_CONTROL else 1.5)
is_confirmed = send_setpoint(5000)
cluster.kill_nodes([SITE])
assert firewall.count_drops(), 'no offer was dropped'
firewall.clear_rules()
cluster.start_nodes(DOWN_IDS)
wait_until(lambda: cluster.modbus.read_output(OBSERVER).is_valid)
cluster.start_nodes([SITE])
time.sleep(5)
kilowatts, is_valid, _, _ = cluster.modbus.read_output(OBSERVER)
report_result(is_confirmed and kilowatts < 5000, f'expected 5000 kW if confirmed; got is_confirmed={is_confirmed} kilowatts={kilowatts} is_valid={is_valid}')
