#!/usr/bin/python3
"""The clocks are 8 h ahead, and one site outside the committee goes down. An order and a hold are then confirmed. The first rewind leaves
the clocks 1 h ahead, so a second one follows. The site gets step 4 of docs/rewind.md only then ("also several rewinds later"), and all start.
Expected (O11, P3): the output of 70,000 kW, the order and the hold are kept.

Usage: BINARY [--control]. In the control, the site gets step 4 of both rewinds."""
from operator_harness import *

SITE_ID, REMAINING_OFFSET_S = 6, 3600


def run_rewind_step(*arguments):
    process = start_process([cluster.binary, 'rewind', *map(str, arguments), '--config', cluster.config_path], REMAINING_OFFSET_S, stdout=subprocess.DEVNULL)
    assert process.wait() == 0, f'arguments={arguments}: exit_status={process.returncode}, expected 0'


cluster = OperatorCluster(7, 1)
assert SITE_ID not in cluster.committee, f'committee={cluster.committee}, expected one without {SITE_ID}'
other_ids = cluster.list_others([SITE_ID])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, 8 * 3600)
cluster.wait_for_output(0)
time.sleep(1)
cluster.stop_nodes([SITE_ID])
cluster.run_client(0, 'order', 60000)
cluster.write_accepted_proposal(1, 70000)
cluster.wait_for_output(70000)
cluster.stop_nodes()
run_rewind_step('prepare')
for i in cluster.ids if IS_CONTROL else other_ids:
    run_rewind_step('apply', '--id', i, '--data-dir', cluster.get_data_directory(i))
cluster.start_nodes(other_ids, REMAINING_OFFSET_S)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.stop_nodes()
cluster.rewind_directories()
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.get_status(0).get('armed'))
time.sleep(3)
report_result(cluster.get_output_kw(0) != 70000 or not cluster.get_status(0)['order'], f'expected output_kw=70000 and an order; got {cluster.describe_state(0)}')
