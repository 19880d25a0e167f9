#!/usr/bin/python3
"""A controller whose disk is stalled gets SIGTERM while another one is cut off (n = 3), so it stops its engine at once, and waits for its last sync.
The other one returns, and the cluster sheds 80,000 kW. The example's IEC 104 gateway (t3 = 1 s, t1 = 2 s) follows the stopping controller.
Expected: the gateway loses its connection, or has an invalid output. The control does not stall the disk."""
import signal
import time

from harness import firewall
from harness.cluster import Cluster
from harness.example import import_example_module
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY, IEC104_PORT
from harness.timing import sleep_until_offset, start_thread, wait_until

gateways = import_example_module('gateways')
cluster = Cluster(3, 1, clients=HTTP_ONLY)
cluster.disks.mount_ext4(0)
cluster.start_nodes([0], flags=['--iec104-listen', f'127.0.0.1:{IEC104_PORT}'])
cluster.start_nodes([1, 2])
cluster.wait_for_output(0)
time.sleep(2)
firewall.isolate_nodes([2])
time.sleep(4)
cluster.wait_for_output(0, [0, 1])
readings = [None]


def follow_output():
    try:
        gateway = gateways.IEC104Gateway('127.0.0.1', IEC104_PORT)
        while True:
            readings.append(gateway.read_output())
    except OSError:
        readings.append(None)


start_thread(follow_output)
wait_until(lambda: readings[-1] and readings[-1].is_valid)
sleep_until_offset(100)
if not IS_CONTROL:
    cluster.disks.freeze_disk(0)
cluster.signal_nodes([0], signal.SIGTERM)
firewall.clear_rules()
wait_until(lambda: cluster.http.put_proposal(1, 80000).status in (200, 504))
cluster.wait_for_output(80000, [1, 2])
time.sleep(6)
reading = readings[-1]
report_result(bool(reading and reading.is_valid), f'6 s after the others show a valid 80000 kW: expected no valid reading, got {reading}')
