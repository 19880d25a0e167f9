#!/usr/bin/python3
"""A client's proposal of 50,000 kW gets status 200, and is shed. Its site loses power directly afterwards, and restarts.
Expected: the site's audit log has that proposal, because no other log names the client that shed the load.
The script makes three attempts with different values. --control waits 6 s before each power cut."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(7, 1)
site = cluster.list_others(cluster.committee)[-1]
cluster.disks.mount_ext4(site)
cluster.start_and_wait_for_output(0)
requests_kw = [50000, 60000, 70000]
for kilowatts in requests_kw:
    cluster.http.put_confirmed_proposal(site, kilowatts)
    cluster.wait_for_output(kilowatts)
    time.sleep(6 if IS_CONTROL else 0)
    cluster.cut_power([site])
    cluster.start_nodes([site])
    cluster.wait_for_output(kilowatts)
audited_kw = sorted({entry['setpoint_kw'] for i in cluster.ids for entry in cluster.http.get_json(i, '/v1/audit')['entries']
                     if entry['action'] == 'propose'})
report_result(audited_kw != requests_kw, f'expected audit entries of {requests_kw} kW at any controller, got {audited_kw}')
