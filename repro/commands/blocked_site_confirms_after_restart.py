#!/usr/bin/python3
"""A blocked controller restarts. Its IEC 104 master reconnects, and repeats 50,000 kW until that is confirmed (docs/wiring.md).
Expected: no confirmation while the site is blocked, so the master's repetition sheds 50,000 kW after the unblock."""
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import sleep_until_offset, start_thread

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
site, observer, confirmation_times = 6, 0, []
cluster.cli.run_with_address(observer, 'block', site)
time.sleep(2)


def run_master():
    master, deadline = None, time.time() + 20
    while not confirmation_times and time.time() < deadline:
        try:
            master = master or IEC104Master(site)
            if master.send_setpoint(50000):
                confirmation_times.append(time.time())
        except OSError:
            master = None
        time.sleep(0.05)


start_thread(run_master)
time.sleep(1)
if not IS_CONTROL:
    cluster.stop_nodes([site])
    time.sleep(1)
    sleep_until_offset(20)
    cluster.start_nodes([site])
time.sleep(4)
unblock_time = time.time()
cluster.cli.run_with_address(observer, 'unblock', site)
time.sleep(4)
print(cluster.cli.run_with_address(site, 'audit', '--last', 2, check=False).text)
is_confirmed_while_blocked, output = bool(confirmation_times) and confirmation_times[0] < unblock_time, cluster.modbus.read_output(observer)
report_result(is_confirmed_while_blocked or output.kilowatts != 50000,
              f'expected confirmed_while_blocked=False and 50000 kW after the unblock, got {is_confirmed_while_blocked} and {output.kilowatts} kW')
