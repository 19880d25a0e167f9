#!/usr/bin/python3
"""Two of 13 sites are in maintenance. `config apply` lowers max_faults from 2 to 1, and max_excluded from 4 to 2. While that change is
committed but not yet in force, an operator runs `maintenance on` at a third site. No process fails. A relay then asks for 50,000 kW.
Expected (C9, C10): `on` is refused, and the load is shed.

Usage: BINARY [--control]. The control runs the third `on` after the change."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread

cluster = Cluster(13, 2)
cluster.start_and_wait_for_output(0)
candidates, admitted = cluster.list_others(cluster.committee), []


def admit_one_site():
    for i in candidates:
        if i not in admitted and cluster.http.send_request(i, 'PUT', '/v1/maintenance', timeout_s=10).status == 200:
            return admitted.append(i)


admit_one_site()
admit_one_site()
assert len(admitted) == 2
edited_path = cluster.write_file('edited.yaml', cluster.cli.run_with_id(0, 'config', 'show').stdout.replace('max_faults: 2', 'max_faults: 1').replace('max_excluded: 4', 'max_excluded: 2'))
change = start_thread(cluster.cli.run_with_id, 0, 'config', 'apply', edited_path)
cluster.http.wait_for_stage(0, 'scheduled')
if IS_CONTROL:
    change.join()
admit_one_site()
change.join()
assert cluster.http.get_status(0)['epoch'] == 2
cluster.modbus.start_cyclic_writes({1: 50000})
time.sleep(12)
print(cluster.http.get_status(0)['reason'])
report_result(cluster.http.get_output_kw(0) != 50000, f'admitted={admitted} output_kw={cluster.http.get_output_kw(0)} 12 s after the request (expected 2 sites and 50000)')
