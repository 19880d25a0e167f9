#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""The Btrfs disks are full when the upgraded controllers start, so they migrate only once the operator has freed space. Later the disks are full again.
Expected (S11): writes are confirmed on the full disks. In the control, the disks have space at the upgrade.
Usage: BINARY OLD_BINARY [--control]."""
import ctypes
from harness import *

CLONE_NEWNS = 0x20000


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def fill_disk():
    for size in ('1M', '4k', '4k'):
        run_shell(f'dd if=/dev/zero of={root}/filler bs={size} oflag=append conv=notrunc; sync -f {root}')


def unmount_disk():
    cluster.kill_nodes(list(cluster.processes))
    run_shell(f'umount {root}')


assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, 'cannot create a mount namespace'
cluster = Cluster(5, 1, binary=sys.argv[2])
root, image = cluster.directory + '/disk', cluster.directory + '/image'
run_shell(f'mount --make-rprivate / && mkdir {root} && truncate -s 256M {image} && mkfs.btrfs -q {image} && mount -o loop {image} {root}')
atexit.register(unmount_disk)
cluster.get_data_directory = lambda i: f'{root}/data{i}'
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
for kilowatts in (500, 1000):
    assert cluster.put_proposal(1, kilowatts)[0] == 200
    cluster.wait_for_output(kilowatts)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
if not IS_CONTROL:
    fill_disk()
cluster.binary = os.path.abspath(sys.argv[1])
cluster.start_nodes(cluster.ids)
time.sleep(3)
run_shell(f'rm -f {root}/filler; sync -f {root}')
cluster.wait_for_output(1000)
time.sleep(5)
flags = run_shell(f'lsattr {root}/data0/votes-?').replace(root, '').replace('-----', '').split()
fill_disk()
time.sleep(3)
statuses = [cluster.put_proposal(1, kilowatts)[0] for kilowatts in (2000, 3000, 4000)]
report_result(statuses[-1] != 200, f'statuses on the full disks: expected 200, got {statuses}; flags={flags}')
