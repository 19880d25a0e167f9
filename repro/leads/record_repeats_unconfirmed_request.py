#!/usr/bin/python3
"""Two replicas of a site are down. Its Modbus master writes 30,000 kW once, and 0 kW one second later. Both writes get exception 5, and act.
Expected: `record --from` lists these two requests in that order, and no request of 30,000 kW after the one of 0 kW.

In the control all replicas run."""
from harness import *

cluster = Cluster(5, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
site = 0
if not IS_CONTROL:
    cluster.kill_nodes([1, 2])
    time.sleep(3)
    wait_until(lambda: cluster.put_proposal(site, 0)[0] == 504)
time.sleep(1)
first_slot = get_slot() - 1
for kilowatts in (30000, 0):
    reply = cluster.write_modbus_proposal(site, kilowatts)
    assert reply in (0, 5), f'reply={reply}, expected 0 or exception 5'
    time.sleep(0.3)
time.sleep(5)
report = json.loads(cluster.run_checked('record', '--from', first_slot, '--to', get_slot() - 2, '--json', cluster.get_address_flag(site)))
requests = [(request['time'][11:23], request['setpoint_kw'], request['outcome']) for request in report['requests'] if request['interface'] == 'modbus']
report_result([request[1] for request in requests] != [30000, 0], f'requests={requests}, expected one of 30000 kW and then one of 0 kW')
