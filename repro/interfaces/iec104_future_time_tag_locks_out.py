#!/usr/bin/python3
"""A substation's time source is 1 h ahead for 4 s, for both the controller and its IEC 104 master. The master sends one
time-tagged command meanwhile. Expected: once the clock is corrected and the controller is valid, a current time tag sheds 50,000 kW.
The control has the same clock fault, but no command during it."""
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.wall_clock import attach_wall_clock

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
site, offset_s = 6, 3600
clock = attach_wall_clock(cluster.processes[site])
time.sleep(1)
assert IEC104Master(site).send_setpoint(0, time.time()), 'the first command was refused'
clock.set_offset(offset_s)
time.sleep(3)
if not IS_CONTROL:
    print('confirmed during the clock fault:', IEC104Master(site).send_setpoint(0, time.time() + offset_s))
time.sleep(1)
clock.set_offset(0)
cluster.wait_for_output(0)
time.sleep(2)
confirmations = []
while len(confirmations) < 25 and not any(confirmations):
    confirmations.append(IEC104Master(site).send_setpoint(50000, time.time()))
    time.sleep(1)
print(*[line for line in open(cluster.get_log_path(site)) if 'refused' in line][:2], sep='', end='')
output = cluster.modbus.read_output(site)
report_result(output.kilowatts != 50000, f'expected a confirmation and 50000 kW, got {sum(confirmations)} of {len(confirmations)} confirmed and {output.kilowatts} kW with valid={output.is_valid}')
