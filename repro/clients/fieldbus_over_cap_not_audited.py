#!/usr/bin/python3
"""HTTP, Modbus and IEC 104 sources each propose 95,000 kW at a site with a cap of 90,000 kW (control: 80,000 kW).
Expected: the audit log has an entry of each interface."""
from harness import *

cluster = Cluster(3, 1, ['--proposal-cap-kw', '90000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
kilowatts = 80000 if IS_CONTROL else 95000
print('replies:', cluster.put_proposal(0, kilowatts)[0], cluster.write_proposal(0, kilowatts), IEC104Master(0).send_setpoint(kilowatts))
time.sleep(1)
interfaces = sorted(entry['interface'] for entry in cluster.get_json(0, '/v1/audit')['entries'])
report_result(len(interfaces) != 3, f'audited interfaces: expected http, iec104 and modbus, got {interfaces}')
