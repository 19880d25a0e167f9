#!/usr/bin/python3
"""Datagrams to one site are delayed by 550 ms. Its Modbus master writes 80,000 kW and gets exception 11. An operator's release through another
controller gets 200. The master then repeats its write, as documented, and that is confirmed. The site crashes directly after the confirmation.
Expected (docs/guarantees.md#requests): a hold that was written and confirmed after the release keeps the output at 80,000 kW.
--control omits the delay."""
import socket
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.modbus import write_on_connection
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT, MODBUS_PORT
from harness.timing import sleep_until_offset, start_thread

network = Network()
cluster = Cluster(12, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
site, observer = cluster.list_others(cluster.committee)[-1], cluster.committee[0]
cluster.start_nodes(cluster.list_others([site]))
cluster.start_nodes([site], flags=['--modbus-listen', f'127.0.0.1:{MODBUS_PORT}'])
cluster.wait_for_output(0)
time.sleep(3)
master, release_replies = socket.create_connection(('127.0.0.1', MODBUS_PORT), 5), []


def send_release(slot):
    time.sleep(slot / 4 - 0.12 - time.time())
    release_replies.append(cluster.http.send_request(observer, 'POST', '/v1/release'))


first_slot = sleep_until_offset(170)
if not IS_CONTROL:
    network.set_rules([LinkRule(receivers={site}, delay_ms=550)])
release_thread = start_thread(send_release, first_slot + 4)
first_code = write_on_connection(master, 80000)
release_thread.join()
assert release_replies[0][0] == 200, f'release_replies={release_replies}'
repeat_codes = []
while 0 not in repeat_codes:
    assert len(repeat_codes) < 30, f'no repetition is confirmed: repeat_codes={repeat_codes}'
    if repeat_codes:
        network.set_rules([])
        time.sleep(0.25)
    repeat_codes.append(write_on_connection(master, 80000))
cluster.kill_nodes([site])
time.sleep(4)
output = cluster.http.get_status(observer)['output']
report_result(output['setpoint_kw'] != 80000, f'expected output_kw=80000 after a confirmed write that followed the release; got output_kw={output["setpoint_kw"]} '
              f'valid={output["valid"]} first_code={first_code} repeat_codes={repeat_codes}')
