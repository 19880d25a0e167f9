#!/usr/bin/python3
"""Two of 13 sites are in maintenance. `config apply` lowers max_faults from 2 to 1, and max_excluded from 4 to 2. While that change is
committed but not yet in force, an operator runs `maintenance on` at a third site. No process fails. A relay then asks for 50,000 kW.
Expected (C9, C10): `on` is refused, and the load is shed.

Usage: BINARY [--control]. The control runs the third `on` after the change."""
from operator_harness import *

cluster = OperatorCluster(13, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
candidates, admitted = cluster.list_others(cluster.committee), []


def admit_one_site():
    for i in candidates:
        if i not in admitted and cluster.send_request(i, 'PUT', '/v1/maintenance', timeout_s=10)[0] == 200:
            return admitted.append(i)


admit_one_site()
admit_one_site()
assert len(admitted) == 2
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(cluster.run_client(0, 'config', 'show').stdout.replace('max_faults: 2', 'max_faults: 1').replace('max_excluded: 4', 'max_excluded: 2'))
change = start_thread(cluster.run_client, 0, 'config', 'apply', edited_path)
wait_until(lambda: cluster.get_status(0)['configuration']['stage'] == 'scheduled')
if IS_CONTROL:
    change.join()
admit_one_site()
change.join()
assert cluster.get_status(0)['epoch'] == 2
cluster.start_masters({1: 50000})
time.sleep(12)
print(cluster.get_status(0)['reason'])
report_result(cluster.get_output_kw(0) != 50000, f'admitted={admitted} output_kw={cluster.get_output_kw(0)} 12 s after the request (expected 2 sites and 50000)')
