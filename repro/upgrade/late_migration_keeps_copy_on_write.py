#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""The Btrfs disks are full when the upgraded controllers start, so they migrate only once the operator has freed space. Later the disks are full again.
Expected (S11): writes are confirmed on the full disks. In the control, the disks have space at the upgrade.
Usage: BINARY OLD_BINARY [--control]."""
import subprocess
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import ALL_PROTOCOLS


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def fill_disk():
    for size in ('1M', '4k', '4k'):
        run_shell(f'dd if=/dev/zero of={root}/filler bs={size} oflag=append conv=notrunc; sync -f {root}')


cluster = Cluster(5, 1, binary=OLD_BINARY, clients=ALL_PROTOCOLS)
cluster.disks.mount_shared_btrfs()
root = cluster.disk_root
cluster.start_and_wait_for_output(0)
for kilowatts in (500, 1000):
    assert cluster.http.put_proposal(1, kilowatts).status == 200
    cluster.wait_for_output(kilowatts)
cluster.stop_nodes(cluster.ids)
if not IS_CONTROL:
    fill_disk()
cluster.binary = BINARY
cluster.start_nodes(cluster.ids)
time.sleep(3)
run_shell(f'rm -f {root}/filler; sync -f {root}')
cluster.wait_for_output(1000)
time.sleep(5)
flags = run_shell(f'lsattr {cluster.get_data_directory(0)}/votes-?').replace(root, '').replace('-----', '').split()
fill_disk()
time.sleep(3)
statuses = [cluster.http.put_proposal(1, kilowatts).status for kilowatts in (2000, 3000, 4000)]
report_result(statuses[-1] != 200, f'statuses on the full disks: expected 200, got {statuses}; flags={flags}')
