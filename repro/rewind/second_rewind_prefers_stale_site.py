#!/usr/bin/python3
"""The clocks are 8 h ahead, and one site outside the committee goes down. An order and a hold are then confirmed. The first rewind leaves
the clocks 1 h ahead, so a second one follows. The site gets step 4 of docs/rewind.md only then ("also several rewinds later"), and all start.
Expected (O11, P3): the output of 70,000 kW, the order and the hold are kept.

Usage: BINARY [--control]. In the control, the site gets step 4 of both rewinds."""
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until
from harness.wall_clock import start_process

SITE_ID, REMAINING_OFFSET_S = 6, 3600


def run_rewind_step(*arguments):
    process = start_process([cluster.binary, 'rewind', *map(str, arguments), '--config', cluster.config_path], REMAINING_OFFSET_S, stdout=subprocess.DEVNULL)
    assert process.wait() == 0, f'arguments={arguments}: exit_status={process.returncode}, expected 0'


cluster = Cluster(7, 1)
assert SITE_ID not in cluster.committee, f'committee={cluster.committee}, expected one without {SITE_ID}'
other_ids = cluster.list_others([SITE_ID])
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=8 * 3600)
cluster.wait_for_output(0)
time.sleep(1)
cluster.stop_nodes([SITE_ID])
cluster.cli.run_with_id(0, 'order', 60000)
cluster.modbus.write_confirmed_proposal(1, 70000)
cluster.wait_for_output(70000)
cluster.stop_nodes()
run_rewind_step('prepare')
for i in cluster.ids if IS_CONTROL else other_ids:
    run_rewind_step('apply', '--id', i, '--data-dir', cluster.get_data_directory(i))
cluster.start_nodes(other_ids, clock_offset_s=REMAINING_OFFSET_S)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.stop_nodes()
cluster.cli.rewind_directories()
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.http.get_status(0).get('armed'))
time.sleep(3)
report_result(cluster.http.get_output_kw(0) != 70000 or not cluster.http.get_status(0)['order'], f'expected output_kw=70000 and an order; got {cluster.http.format_status(0)}')
