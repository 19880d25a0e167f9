#!/usr/bin/python3
"""A controller whose disk is stalled gets SIGTERM while another one is cut off (n = 3), so it stops its engine at once, and waits for its last sync.
The other one returns, and the cluster sheds 80,000 kW. The example's IEC 104 gateway (t3 = 1 s, t1 = 2 s) follows the stopping controller.
Expected: the gateway loses its connection, or has an invalid output. The control does not stall the disk."""
from harness import *
import logging

logging.disable()
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + '/../../examples/under-frequency')
from gateways import IEC104Gateway

IEC104_PORT = 15000
cluster = Cluster(3, 1)
cluster.mount_ext4(0)
cluster.processes[0] = subprocess.Popen([cluster.binary, 'node', '--config', cluster.config_path, '--id', '0', '--data-dir', cluster.get_data_directory(0),
                                         '--iec104-listen', f'127.0.0.1:{IEC104_PORT}'], stderr=subprocess.DEVNULL)
cluster.start_nodes([1, 2])
cluster.wait_for_output(0)
time.sleep(2)
cluster.isolate_nodes([2])
time.sleep(4)
cluster.wait_for_output(0, [0, 1])
readings = [None]


def follow_output():
    try:
        gateway = IEC104Gateway('127.0.0.1', IEC104_PORT)
        while True:
            readings.append(gateway.read_output())
    except OSError:
        readings.append(None)


start_thread(follow_output)
wait_until(lambda: readings[-1] and readings[-1].is_valid)
sleep_until_offset(100)
if not IS_CONTROL:
    run_command('fsfreeze', '-f', cluster.get_disk_directory(0))
cluster.signal_nodes([0], signal.SIGTERM)
cluster.clear_rules()
wait_until(lambda: cluster.put_proposal(1, 80000)[0] in (200, 504))
cluster.wait_for_output(80000, [1, 2])
time.sleep(6)
reading = readings[-1]
report_result(bool(reading and reading.is_valid), f'6 s after the others show a valid 80000 kW: expected no valid reading, got {reading}')
