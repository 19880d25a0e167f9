#!/usr/bin/python3
"""Two sites are down, and a third one's offers are lost. Its Modbus master writes 30,000 kW once, which gets exception 11, and then 0 kW.
Expected: `record --from` lists these two requests in that order, and no request of 30,000 kW after the one of 0 kW.

The control has no fault."""
import json
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import get_slot

cluster = Cluster(9, 2, ['--zones', '9'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(3)
site = 8
if not IS_CONTROL:
    cluster.kill_nodes([1, 2])
    time.sleep(3)
    firewall.add_rules(f'udp sport {API_PORT + site} {firewall.OFFERS} drop')
time.sleep(1)
first_slot = get_slot() - 1
for kilowatts in (30000, 0):
    reply = cluster.modbus.write_proposal(site, kilowatts)
    expected_reply = 11 if kilowatts and not IS_CONTROL else 0
    assert reply == expected_reply, f'write of {kilowatts} kW: reply={reply}, expected {expected_reply}'
    time.sleep(0.3)
time.sleep(5)
report = json.loads(cluster.cli.run_with_address(site, 'record', '--from', first_slot, '--to', get_slot() - 2, '--json').stdout)
requests = [(request['time'][11:23], request['setpoint_kw'], request['outcome']) for request in report['requests'] if request['interface'] == 'modbus']
report_result([request[1] for request in requests] != [30000, 0], f'requests={requests}, expected one of 30000 kW and then one of 0 kW')
