#!/usr/bin/python3
# Upgrades from: b1f4541 bdbd3e2 1fb2fd03
"""Upgrade, and go back by the steps of CHANGELOG.md. After the upgrade, the maximum is raised, a Modbus master holds 90,000 kW, another ends its hold of 50,000 kW, and a site is blocked.

Expected: equipment only ever reads 90,000 kW, a decided slot gets no other outcome and stays readable, the block stays, and the ended hold does not return.
Usage: BINARY OLD_BINARY [--control] [--restore-copies]. The control makes the second full stop without going back.
--restore-copies goes back by putting back copies from before the upgrade, which the changelog forbids, and must fail.
"""
from harness import *

new_binary, old_binary = BINARIES
cluster = Cluster(7, 1, ['--max-setpoint-kw', 60000], binary=old_binary)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
assert cluster.write_modbus_proposal(4, 50000) == 0, 'expected the write to be accepted'
cluster.wait_for_output(50000)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
for i in cluster.ids:
    shutil.copytree(cluster.get_data_directory(i), f'{cluster.directory}/copy{i}')
cluster.binary = new_binary
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(50000)
cluster.apply_configuration(0, cluster.show_configuration(0) | {'max_setpoint_kw': 90000})
cluster.wait_until_stable(0)
for site, kilowatts in [(5, 90000), (4, 0)]:
    wait_until(lambda: cluster.write_modbus_proposal(site, kilowatts) == 0)
cluster.run_checked('block', 6, cluster.get_address_flag(0))
cluster.wait_for_output(90000)
output_slot = cluster.get_status(0)['output']['slot']
# A late host can make any slot refused.
slot = next(slot for slot in range(output_slot, output_slot - 8, -1) if cluster.get_json(0, f'/v1/slots/{slot}')['state'] == 'decided')
time.sleep(2)
saved = cluster.show_configuration(0)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)

values_read, is_reading = set(), True


def read_like_equipment():
    while is_reading:
        for i in cluster.ids:
            try:
                with socket.create_connection(('127.0.0.1', MODBUS_PORT + i), timeout=1) as connection:
                    connection.sendall(struct.pack('>HHHBBHH', 1, 0, 6, 1, 4, 0, 15))
                    kilowatts, has_output = struct.unpack('>I24xH', connection.recv(300)[9:])
                    values_read.update([kilowatts] * has_output)
            except (OSError, struct.error):
                continue
        time.sleep(0.02)


reader, upgraded = start_thread(read_like_equipment), cluster
starts_new_cluster = not IS_CONTROL and '--restore-copies' not in sys.argv
if starts_new_cluster:
    cluster = Cluster(7, 1, ['--max-setpoint-kw', saved['max_setpoint_kw']], binary=old_binary)
    cluster.start_nodes(cluster.ids, flags=['--modbus-listen='])
    cluster.wait_for_output(0)
    cluster.run_checked('block', 6, cluster.get_address_flag(0))
    cluster.run_checked('order', 90000, cluster.get_address_flag(0))
    for i in cluster.ids:
        cluster.wait_for_output(90000)
        cluster.kill_nodes([i], signal.SIGTERM)
        cluster.start_nodes([i])
    wait_until(lambda: cluster.write_modbus_proposal(5, 90000) == 0)
    time.sleep(2)
    cluster.run_checked('order', 0, '--slot-count', 1, cluster.get_address_flag(0))
else:
    if not IS_CONTROL:
        cluster.erase_disks(cluster.ids)
        for i in cluster.ids:
            shutil.copytree(f'{cluster.directory}/copy{i}', cluster.get_data_directory(i))
        cluster.binary = old_binary
    cluster.start_nodes(cluster.ids)
time.sleep(10)
is_reading = False
reader.join()
state, blocked = cluster.get_json(0, f'/v1/slots/{slot}').get('state'), [site['id'] for site in cluster.get_status(0)['blocked']]
wait_until(lambda: cluster.write_modbus_proposal(5, 0) == 0)
is_restored = poll_until(lambda: cluster.has_output(0), 10)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
upgraded.binary = new_binary
is_exported = 'decided' in upgraded.run_checked('slots', '--data-dir', upgraded.get_data_directory(0), '--from', slot, '--to', slot).splitlines()[-1]
report_result(values_read != {90000} or state == 'refused' or blocked != [6] or not is_restored or not is_exported,
              f"expected only 90000 kW, no 'refused', blocked=[6], a fall to 0 kW and an exported decision; "
              f'got {values_read}, state={state!r}, blocked={blocked}, is_restored={is_restored}, is_exported={is_exported}')
