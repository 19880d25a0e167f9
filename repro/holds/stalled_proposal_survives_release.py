#!/usr/bin/python3
"""A controller stalls just before an IEC 104 proposal of 50,000 kW reaches its host. The operator releases through another controller,
and gets status 200. The stall then ends, in every second attempt after a test frame, which hides when the proposal arrived.
Expected: the proposal from before the release sheds nothing. --control omits the stall."""
import signal
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.iec104 import encode_setpoint
from harness.operator_clients import OperatorMaster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

SITE, OTHER_SITE, REQUEST_KW, ATTEMPT_COUNT = 6, 0, 50000, 4
cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
for attempt in range(1, ATTEMPT_COUNT + 1):
    cluster.wait_for_output(0)
    master = OperatorMaster(SITE)
    master.receive_for(2)
    if not IS_CONTROL:
        cluster.signal_nodes([SITE], signal.SIGSTOP)
    master.send_asdu(encode_setpoint(REQUEST_KW))
    time.sleep(0.05)
    require_success(cluster.http.send_request(OTHER_SITE, 'POST', '/v1/release'))
    if attempt % 2 == 0:
        time.sleep(0.3)
        master.send_test_frame()
    cluster.signal_nodes([SITE], signal.SIGCONT)
    reply = master.receive_reply()
    time.sleep(2)
    if highest_kw := max(cluster.modbus.list_outputs_kw(OTHER_SITE, duration_s=2)):
        report_result(True, f'attempt {attempt}: reply={reply}; expected 0 kW after the release, got {highest_kw} kW')
    master.socket.close()
report_result(False, 'no proposal outlasted the release')
