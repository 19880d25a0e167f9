#!/usr/bin/python3
"""`config offline prepare` runs on a host whose clock is 1 h ahead. The change leaves shadow mode. All controllers run with correct clocks.
An order sheds 70,000 kW. One site is cut off, and restarts.
Expected: it shows its last output, 70,000 kW, and the slot of the order reads as epoch 2.

Usage: BINARY [--control] [--early]. The control prepares with a correct clock. With --early all clocks are correct, but the record is prepared
before the stop. After a refusal, the operator prepares it again correctly.
Expected then: a slot that was decided in between still reads as epoch 1."""
import json
import sys
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until
from harness.wall_clock import start_process


def prepare_record(clock_offset_s):
    data_directory = cluster.get_data_directory(cluster.committee[0])
    edited_path = cluster.write_file('edited.yaml', cluster.cli.run_command('config', 'show', '--data-dir', data_directory).stdout.replace('shadow: true', 'shadow: false'))
    return start_process([cluster.binary, 'config', 'offline', 'prepare', edited_path, '--data-dir', data_directory, '--out', record_path], clock_offset_s).wait() == 0


def submit_order(kilowatts):
    return json.loads(cluster.cli.run_with_id(0, 'order', kilowatts, '--json').stdout)['slot']


is_early = '--early' in sys.argv and not IS_CONTROL
cluster = Cluster(7, 1, ['--shadow'])
record_path, site = cluster.directory + '/record', cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
time.sleep(1)
if is_early:
    prepare_record(0)
time.sleep(1)
shadow_slot = submit_order(50000)
cluster.stop_nodes()
if not is_early:
    prepare_record(0 if IS_CONTROL else 3600)
if cluster.cli.run_with_data_directory(0, 'config', 'offline', 'install', record_path, check=False).exit_status:
    assert not IS_CONTROL and prepare_record(0), 'expected a correct record to be accepted'
for i in cluster.ids:
    cluster.cli.run_with_data_directory(i, 'config', 'offline', 'install', record_path)
cluster.start_and_wait_for_output(0)
order_slot = submit_order(70000)
cluster.wait_for_output(70000)
cluster.stop_nodes([site])
firewall.isolate_nodes([site])
cluster.start_nodes([site])
wait_until(lambda: cluster.modbus.read_output(site))
output_kw, epochs = cluster.modbus.read_output(site).kilowatts, [cluster.http.get_json(0, f'/v1/slots/{slot}')['epoch'] for slot in (shadow_slot, order_slot)]
report_result(output_kw != 70000 or epochs != [1, 2], f'output_kw={output_kw} after the restart (expected 70000), epochs={epochs} of the two orders (expected [1, 2])')
