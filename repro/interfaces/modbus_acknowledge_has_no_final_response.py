#!/usr/bin/python3
"""A master writes while two, and then three, of five controllers pause for 1.5 s. After exception 5, a master such as
NModbus waits for a second response, by default forever. Expected: each write gets a normal response or exception 11,
and exception 11 while there is no quorum. The control pauses no controller."""
import signal
import threading
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(5, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
codes = []
for index, paused_ids in enumerate([[]] if IS_CONTROL else [[1, 2], [3, 4], [1, 2, 3]]):
    cluster.signal_nodes(paused_ids, signal.SIGSTOP)
    resume_timer = threading.Timer(1.5, cluster.signal_nodes, (paused_ids, signal.SIGCONT))
    resume_timer.start()
    codes.append(cluster.modbus.write_proposal(0, 5000 + index))
    resume_timer.join()
    cluster.wait_for_output(5000 + index)
report_result(not set(codes) <= {0, 11} or 0 in codes[2:], f'exception codes: expected 0 or 11, and 11 without a quorum, got {codes}')
