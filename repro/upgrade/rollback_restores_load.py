#!/usr/bin/python3
# Upgrades from: b1f4541 bdbd3e2 1fb2fd03 55b1d67d
"""Upgrade, and go back by the steps of CHANGELOG.md. After the upgrade, the maximum is raised, a Modbus master holds 90,000 kW, another ends its hold of 50,000 kW, and a site is blocked.

Expected: equipment only ever reads 90,000 kW, a decided slot gets no other outcome and stays readable, the block stays, and the ended hold does not return.
Usage: BINARY OLD_BINARY [--control] [--restore-copies]. The control makes the second full stop without going back.
--restore-copies goes back by putting back copies from before the upgrade, which the changelog forbids, and must fail.
"""
import shutil
import sys
import time

from harness.cluster import Cluster
from harness.modbus import ModbusMaster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, start_thread

cluster = Cluster(7, 1, ['--zones', '7', '--max-setpoint-kw', 60000], binary=OLD_BINARY, clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
assert cluster.modbus.write_proposal(4, 50000) == 0, 'expected the write to be accepted'
cluster.wait_for_output(50000)
cluster.stop_nodes(cluster.ids)
for i in cluster.ids:
    shutil.copytree(cluster.get_data_directory(i), f'{cluster.directory}/copy{i}')
cluster.binary = BINARY
cluster.start_and_wait_for_output(50000)
cluster.cli.apply_document(0, cluster.cli.show_document(0) | {'max_setpoint_kw': 90000})
cluster.http.wait_for_stage(0, 'stable')
for site, kilowatts in [(5, 90000), (4, 0)]:
    cluster.modbus.write_confirmed_proposal(site, kilowatts, timeout_s=20)
cluster.cli.run_with_address(0, 'block', 6)
cluster.wait_for_output(90000)
output_slot = cluster.http.get_status(0)['output']['slot']
# A late host can make any slot refused.
slot = next(slot for slot in range(output_slot, output_slot - 8, -1) if cluster.http.get_json(0, f'/v1/slots/{slot}')['state'] == 'decided')
time.sleep(2)
saved = cluster.cli.show_document(0)
cluster.stop_nodes(cluster.ids)

equipment, values_read, is_reading = ModbusMaster(timeout_s=1), set(), True


def read_like_equipment():
    while is_reading:
        for i in cluster.ids:
            output = equipment.read_output(i)
            if output and output.has_output:
                values_read.add(output.kilowatts)
        time.sleep(0.02)


reader, upgraded = start_thread(read_like_equipment), cluster
starts_new_cluster = not IS_CONTROL and '--restore-copies' not in sys.argv
if starts_new_cluster:
    cluster = Cluster(7, 1, ['--zones', '7', '--max-setpoint-kw', saved['max_setpoint_kw']], binary=OLD_BINARY, clients=HTTP_OUTPUTS)
    cluster.start_nodes(cluster.ids, flags=['--modbus-listen='])
    cluster.wait_for_output(0)
    cluster.cli.run_with_address(0, 'block', 6)
    cluster.cli.run_with_address(0, 'order', 90000)
    for i in cluster.ids:
        cluster.wait_for_output(90000)
        cluster.stop_nodes([i])
        cluster.start_nodes([i])
    cluster.modbus.write_confirmed_proposal(5, 90000, timeout_s=20)
    time.sleep(2)
    cluster.cli.run_with_address(0, 'order', 0, '--slot-count', 1)
else:
    if not IS_CONTROL:
        cluster.disks.erase_data(cluster.ids)
        for i in cluster.ids:
            shutil.copytree(f'{cluster.directory}/copy{i}', cluster.get_data_directory(i))
        cluster.binary = OLD_BINARY
    cluster.start_nodes(cluster.ids)
time.sleep(10)
is_reading = False
reader.join()
state, blocked = cluster.http.get_json(0, f'/v1/slots/{slot}').get('state'), [site['id'] for site in cluster.http.get_status(0)['blocked']]
cluster.modbus.write_confirmed_proposal(5, 0, timeout_s=20)
is_restored = poll_until(lambda: cluster.has_output(0), 10)
cluster.stop_nodes(cluster.ids)
upgraded.binary = BINARY
is_exported = 'decided' in upgraded.cli.run_with_data_directory(0, 'slots', '--from', slot, '--to', slot).stdout.splitlines()[-1]
report_result(values_read != {90000} or state == 'refused' or blocked != [6] or not is_restored or not is_exported,
              f"expected only 90000 kW, no 'refused', blocked=[6], a fall to 0 kW and an exported decision; "
              f'got {values_read}, state={state!r}, blocked={blocked}, is_restored={is_restored}, is_exported={is_exported}')
