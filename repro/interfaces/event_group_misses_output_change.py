#!/usr/bin/python3
"""Controller 6 stalls for about 1 s while orders raise the output. It then applies two outputs in quick succession, as its HTTP event
stream shows. Expected: its IEC 104 event group gets every output that the stream reports. The control omits the stalls."""
import http.client
import itertools
import json
import signal
import time

from harness.cluster import Cluster
from harness.operator_clients import OUTPUT_ADDRESS, OperatorMaster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT
from harness.timing import start_thread

SITE, OTHER_SITE, ATTEMPT_COUNT = 6, 0, 24

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.node_flags = ['--iec104-event-group=127.0.0.1']
cluster.start_and_wait_for_output(0)
stream_outputs_kw: set[int] = set()


def read_event_stream() -> None:
    connection = http.client.HTTPConnection('127.0.0.1', API_PORT + SITE)
    connection.request('GET', '/v1/events?output=true')
    for line in connection.getresponse():
        if line.startswith(b'data:') and (event := json.loads(line[len(b'data:'):]))['type'] == 'output':
            stream_outputs_kw.add(event['output']['setpoint_kw'])


def send_orders() -> None:
    for kilowatts in itertools.count(1000, 1000):
        cluster.http.send_request(OTHER_SITE, 'PUT', '/v1/order', {'setpoint_kw': kilowatts})


start_thread(read_event_stream)
start_thread(send_orders)
master = OperatorMaster(SITE)
for attempt in range(ATTEMPT_COUNT):
    master.receive_for(1.5)
    if not IS_CONTROL:
        cluster.signal_nodes([SITE], signal.SIGSTOP)
    time.sleep(0.7 + 0.07 * (attempt % 7))
    cluster.signal_nodes([SITE], signal.SIGCONT)
    master.receive_for(0.2)
    expected_kw = set(stream_outputs_kw)
    master.interrogate_station()
    missed_kw = expected_kw - {report.value for report in master.reports if report.address == OUTPUT_ADDRESS}
    if missed_kw:
        break
assert expected_kw - {0}, 'the event stream has reported no order'
report_result(missed_kw, f'outputs that only the HTTP stream has reported: expected none, got {sorted(missed_kw)} kW in attempt {attempt + 1}')
