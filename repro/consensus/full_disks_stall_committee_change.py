#!/usr/bin/python3
"""`config apply` replaces one of five acceptors. Other files fill the disks of three remaining ones after the stage `checking`. Nothing restarts.

Expected (O17, C6; "A full disk stops no votes for 4.5 hours"): a new request is shed. The control fills the same disks after the change.
"""
from harness import *

SUCCESSION_KIND, FULL_IDS = 28, [1, 2, 3]


def fill_disks():
    for i in FULL_IDS:
        cluster.fill_disk(i)


cluster = Cluster(7, 1)
for i in FULL_IDS:
    cluster.mount_tmpfs(i, 8192)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: all(os.path.exists(cluster.get_data_directory(i) + '/overflow') for i in FULL_IDS))
client_flags, edited_path = ['--config', cluster.config_path, '--id', '0'], cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(re.sub(r'committee: \[.*]', 'committee: [0, 1, 2, 3, 5]', run_command(cluster.binary, 'config', 'show', *client_flags)))
# To make the instant repeatable, requests of phase 2 (accept) are dropped until the disks are full.
cluster.drop_datagrams(cluster.ids, cluster.ids, f'@th,67,5 {SUCCESSION_KIND} @th,104,24 0x020002')
start_thread(lambda: subprocess.run([cluster.binary, 'config', 'apply', edited_path, *client_flags], capture_output=True))
wait_until(lambda: cluster.get_status(0)['configuration']['stage'] == 'sealing')
wait_until(lambda: 'packets 0 ' not in run_command('nft', 'list chain inet probe input'))
if not IS_CONTROL:
    fill_disks()
cluster.clear_rules()
wait_until(lambda: cluster.get_status(0)['epoch'] == 2, 30)
if IS_CONTROL:
    fill_disks()
time.sleep(5)
is_shed = poll_until(lambda: cluster.put_proposal(6, 50000) and cluster.has_valid_output(6, 50000), 15, 0.5)
report_result(not is_shed, f'expected a valid 50000 kW; got is_shed={is_shed} reasons={ {i: cluster.get_status(i)["reason"] for i in (0, 1)} }')
