#!/usr/bin/python3
"""A controller is killed, and its file system is read-only at the next start, as after errors=remount-ro.

Expected (O17; docs/wiring.md: "has started with an empty, corrupt or unwritable disk"): it starts without an output, and then applies the cluster's. The control stays writable.
"""
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result, run_program
from harness.settings import HTTP_ONLY
from harness.timing import poll_until

SITE_ID = 6
cluster = Cluster(7, 1, clients=HTTP_ONLY)
cluster.disks.mount_ext4(SITE_ID)
cluster.start_and_wait_for_output(0)
cluster.kill_nodes([SITE_ID])
if not IS_CONTROL:
    run_program('mount', '-o', 'remount,ro', cluster.get_disk_directory(SITE_ID))
cluster.start_nodes([SITE_ID])
cluster.http.put_confirmed_proposal(0, 50000)
cluster.wait_for_output(50000, cluster.list_others([SITE_ID]))
is_shed = poll_until(lambda: cluster.has_output(50000, [SITE_ID]), 10)
report_result(not is_shed, f'expected a valid 50000 kW; got is_shed={is_shed} exit_status={cluster.processes[SITE_ID].poll()} log={cluster.read_log(SITE_ID).splitlines()[-1][-80:]!r}')
