#!/usr/bin/python3
"""The disks of 3 of 5 acceptors become full while they run.

Expected (docs/storage.md#failures): votes use preallocated space and the history is buffered for 65,536 slots, so a request still sheds load.
The control leaves the disks with free space. --btrfs uses a copy-on-write file system, and needs mkfs.btrfs.
"""
from harness import *


def mount_btrfs(i):
    image = f'{cluster.directory}/image{i}'
    os.makedirs(cluster.get_disk_directory(i), exist_ok=True)
    run_command('truncate', '--size=128M', image)
    run_command('mkfs.btrfs', '--quiet', image)
    run_command('mount', '-o', 'loop', image, cluster.get_disk_directory(i))
    cluster.mounted.add(i)


FULL_DISK_IDS, OBSERVER_ID = [0, 1, 2], 4
cluster = Cluster(5, 1)
for i in FULL_DISK_IDS:
    if '--btrfs' in sys.argv:
        mount_btrfs(i)
    else:
        cluster.mount_tmpfs(i, 4096)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(6)
for i in [] if IS_CONTROL else FULL_DISK_IDS:
    cluster.fill_disk(i)
# The history needs a new page every 16 s.
time.sleep(25)
proposal_status = cluster.put_proposal(OBSERVER_ID, 5000)[0]
is_shed = poll_until(lambda: cluster.has_valid_output(OBSERVER_ID, 5000), 5)
status = cluster.get_status(OBSERVER_ID)
print(f'voting_problem={cluster.get_status(0)["voting_problem"]!r}')
report_result(not is_shed, f'expected a valid output of 5000 kW; got output_kw={status["output"]["setpoint_kw"]} proposal_status={proposal_status} '
              f'decision_age_slots={status["slot"] - status["newest_decided_slot"]}')
