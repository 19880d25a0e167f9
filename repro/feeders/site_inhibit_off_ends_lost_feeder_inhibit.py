#!/usr/bin/python3
"""A crew inhibits a feeder. A technician inhibits the whole site, replaces the controller's disk, and ends the site's
inhibit, which "keeps those of its feeders". The operator then orders 7 MW.

--interface=1: nobody inhibits the site. Instead an IEC 104 master writes OFF to 5999 cyclically; 2: an HTTP gateway repeats its DELETE.
Expected: the inhibited breaker stays closed. --control keeps the disk.
"""
import contextlib
import time

from harness.grid import Feeder, Grid
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import start_thread, wait_until

SITE, SINGLE_COMMAND_TYPE, SITE_INHIBIT_ADDRESS, SELECT_BIT = 6, 45, 5999, 0x80
interface = get_option('interface', 0)
feeder = Feeder(SITE, 8000, 1)
grid = Grid(7, 1, [feeder] + [Feeder(site, 8000, 2) for site in range(5)], clients=ALL_PROTOCOLS)
cluster = grid.cluster
cluster.node_flags = ['--iec104-operators', '127.0.0.1']


def write_cyclically() -> None:
    while True:
        time.sleep(1)
        if interface == 2:
            cluster.http.send_request(SITE, 'DELETE', '/v1/inhibit')
            continue
        with contextlib.suppress(OSError):
            master = IEC104Master(SITE)
            with master.socket:
                for qualifier in (SELECT_BIT, 0):
                    master.send_command(SINGLE_COMMAND_TYPE, SITE_INHIBIT_ADDRESS, bytes([qualifier]))


grid.start_cluster()
grid.set_inhibit(feeder)
if interface:
    start_thread(write_cyclically)
    time.sleep(2)
else:
    cluster.cli.run_with_address(SITE, 'inhibit', 'on')
cluster.stop_nodes([SITE])
if not IS_CONTROL:
    cluster.disks.erase_data([SITE])
cluster.start_nodes([SITE])
cluster.wait_for_output(0)
time.sleep(3)
if not interface:
    print(cluster.cli.run_with_address(SITE, 'inhibit', 'off', check=False))
grid.send_order(7000)
wait_until(grid.list_open_feeders)
time.sleep(2)
report_result(feeder.opening_count, f'expected no opening of the inhibited feeder, got opening_count={feeder.opening_count}')
