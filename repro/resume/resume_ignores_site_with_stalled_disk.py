#!/usr/bin/python3
"""Five sites shed an order of 50,000 kW. Their storage stalls within one slot, as shared storage does. All keep
running with the order. The operator restarts three with empty disks. Their status offers `resume`, which the operator runs.

Expected: `resume` keeps the order of the two running sites, or is refused. No site shows a valid output below 50,000 kW.
--control leaves the disks of the two running sites intact.
"""
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result, run_program
from harness.settings import HTTP_OUTPUTS
from harness.timing import run_in_parallel, sleep_until_offset, wait_until

ORDER_KW, LOST_IDS, RUNNING_IDS = 50000, [0, 1, 2], [3, 4]
# An attempt reaches the trigger only if both running sites vote after the stall has begun.
ATTEMPT_COUNT = 5
for _ in range(ATTEMPT_COUNT):
    cluster = Cluster(5, 1, clients=HTTP_OUTPUTS)
    for i in cluster.ids:
        cluster.disks.mount_ext4(i)
    cluster.start_and_wait_for_output(0)
    cluster.cli.run_with_address(0, 'order', ORDER_KW)
    cluster.wait_for_output(ORDER_KW)
    time.sleep(2)

    # The running sites stall first, so that their vote for the first undecided slot is not synced.
    for i in RUNNING_IDS + LOST_IDS:
        run_program('sync', '-f', cluster.disks.get_mount_point(i))
    sleep_until_offset(60)
    run_in_parallel(cluster.disks.freeze_disk, [] if IS_CONTROL else RUNNING_IDS)
    run_in_parallel(cluster.disks.freeze_disk, LOST_IDS)
    time.sleep(5)

    cluster.signal_nodes(LOST_IDS, signal.SIGKILL)
    for i in LOST_IDS:
        run_program('fsfreeze', '-u', cluster.disks.get_mount_point(i))
    cluster.kill_nodes(LOST_IDS)
    for i in LOST_IDS:
        cluster.disks.unmount_file_system(cluster.disks.get_mount_point(i))
    cluster.start_nodes(LOST_IDS)
    wait_until(lambda: 'gridpact resume' in cluster.http.get_status(0).get('reason', ''))
    assert [cluster.http.get_output_kw(i) for i in RUNNING_IDS] == [ORDER_KW] * 2, 'the running sites lack the order'
    print(cluster.cli.run_with_address(0, 'resume', check=False).text)
    time.sleep(6)
    outputs_kw = [cluster.read_valid_output(i) for i in cluster.ids]
    cluster.cleanup.close()
    if set(outputs_kw) - {None, ORDER_KW}:
        break
report_result(set(outputs_kw) - {None, ORDER_KW}, f'expected no valid output below {ORDER_KW} kW, got {outputs_kw}')
