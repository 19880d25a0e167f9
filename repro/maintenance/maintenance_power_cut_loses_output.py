#!/usr/bin/python3
"""A site enters maintenance while load is shed, the cluster's output changes, and the site is switched off and on 6 s later.

Expected (C10, G12; docs/deployment.md: "its output and share stay as they were", "you can switch off the host", "Maintenance
survives a restart"): it still shows its output and share. --control leaves the cluster's output as it is.
"""
import pathlib
import time
import uuid

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(7, 1, init_flags=['--sheddable-kw', 20000])
victim = cluster.list_others(cluster.committee)[-1]
others = cluster.list_others([victim])
cluster.disks.mount_ext4(victim)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(others[0], 70000)
cluster.wait_for_output(70000)
time.sleep(1)
require_success(cluster.http.send_request(victim, 'PUT', '/v1/maintenance'))
if not IS_CONTROL:
    cluster.http.put_confirmed_proposal(others[0], 35000)
    cluster.wait_for_output(35000, others)
# The output journal is synced within 5 s.
time.sleep(6)
before = cluster.modbus.read_output(victim), cluster.modbus.read_share_kw(victim)
cluster.cut_power([victim])
# The kernel keeps its boot ID here, so the stored one changes instead.
pathlib.Path(cluster.get_data_directory(victim), 'boot').write_text(f'{uuid.uuid4()}\n')
cluster.start_nodes([victim])
wait_until(lambda: cluster.modbus.read_output(victim))
time.sleep(5)
after = cluster.modbus.read_output(victim), cluster.modbus.read_share_kw(victim)
report_result(after != before, f'((output_kw, is_valid, is_armed, has_output), share_kw): expected {before}, got {after}')
