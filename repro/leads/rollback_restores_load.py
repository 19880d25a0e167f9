#!/usr/bin/python3
# Expected failure: D12
# Upgrades from: b1f4541
"""Upgrade from b1f4541 and go back, as CHANGELOG.md describes: copy each data directory in the full stop, and later put the copies back.
After the upgrade, a Modbus master holds 90,000 kW.

Expected (B16, B18, P3): the output does not become a valid 0 kW, and a slot that was decided does not become `refused`.
Usage: BINARY OLD_BINARY [--control]. The control makes the second full stop without going back.
"""
from harness import *

new_binary, old_binary = BINARIES
cluster = Cluster(7, 1, binary=old_binary)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
for i in cluster.ids:
    shutil.copytree(cluster.get_data_directory(i), f'{cluster.directory}/copy{i}')
cluster.binary = new_binary
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.write_modbus_proposal(5, 90000) == 0, 'expected the write to be accepted'
cluster.wait_for_output(90000)
slot = cluster.get_status(0)['output']['slot']
assert cluster.get_json(0, f'/v1/slots/{slot}')['state'] == 'decided'
time.sleep(2)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
if not IS_CONTROL:
    cluster.erase_disks(cluster.ids)
    for i in cluster.ids:
        shutil.copytree(f'{cluster.directory}/copy{i}', cluster.get_data_directory(i))
    cluster.binary = old_binary
cluster.start_nodes(cluster.ids)
has_fallen = poll_until(lambda: cluster.read_output(0) == (0, True), 6)
time.sleep(4)
state = cluster.get_json(0, f'/v1/slots/{slot}').get('state')
report_result(has_fallen or state == 'refused', f"expected (output_kw, valid)=(90000, True) and state='decided', got {cluster.read_output(0)} and state={state!r}")
