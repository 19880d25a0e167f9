#!/usr/bin/python3
"""HTTP, Modbus and IEC 104 sources each propose 95,000 kW at a site with a cap of 90,000 kW (control: 80,000 kW).
Expected: the audit log has an entry of each interface."""
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

cluster = Cluster(3, 1, ['--proposal-cap-kw', '90000'], clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
kilowatts = 80000 if IS_CONTROL else 95000
print('replies:', cluster.http.put_proposal(0, kilowatts).status, cluster.modbus.write_proposal(0, kilowatts), IEC104Master(0).send_setpoint(kilowatts))
time.sleep(1)
interfaces = sorted(entry['interface'] for entry in cluster.http.get_json(0, '/v1/audit')['entries'])
report_result(len(interfaces) != 3, f'audited interfaces: expected http, iec104 and modbus, got {interfaces}')
