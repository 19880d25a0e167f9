#!/usr/bin/python3
"""While an order stands, two of five acceptors die, and then two more. The only command site is no acceptor.
An operator applies an edit of the first cluster file during the first replacement. A substitute then loses its disk,
and all survivors restart, each with the first cluster file.

Expected (docs/configuration.md, "Dead acceptors"): the cluster replaces the acceptors with its default settings, stays
valid meanwhile, keeps the edit and the order, and reports what it has done. --control omits the second wave.
"""
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

ORDER_KW, COMMAND_ID = 80000, 11
cluster = Cluster(12, 1, ['--zones', 12, '--mass-loss', 'continue'], clients=HTTP_OUTPUTS)
assert cluster.committee == [0, 1, 2, 3, 4], f'committee={cluster.committee}, expected sites 0 to 4'
cluster.edit_cluster_file(lambda text: text + f'command_sites: [{COMMAND_ID}]\n')
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(COMMAND_ID, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)


def list_substitutes() -> list[int]:
    return [entry['substitute']['id'] for entry in cluster.http.get_status(COMMAND_ID)['committee']['substitutions']]


def require(is_met: bool, expected: str) -> None:
    if not is_met:
        cluster.http.print_statuses([4, COMMAND_ID])
        report_result(True, f'expected {expected}')


cluster.kill_nodes([0, 1])
require(poll_until(lambda: cluster.http.get_status(COMMAND_ID)['committee']['replacing'], 40), 'a replacement in 40 s')
path = cluster.write_file('edited.yaml', set_key(cluster.read_cluster_file(), 'depth', 3))
result = cluster.cli.run_with_address(COMMAND_ID, 'config', 'apply', path, check=False, timeout_s=90)
require('Epoch 3 is in force' in result.text, f'the edit as epoch 3, got {result.text}')
require(len(list_substitutes()) == 2, 'that the edit keeps both substitutes')

if not IS_CONTROL:
    cluster.kill_nodes([2, 3])
    wait_until(lambda: len(cluster.http.get_status(COMMAND_ID)['committee']['absent']) == 2)
    require(poll_until(lambda: len(list_substitutes()) == 4, 60), 'four substitutes within 60 s')
cluster.http.wait_for_stage(COMMAND_ID, 'stable')
document, substitutes = cluster.cli.show_document(COMMAND_ID), list_substitutes()
require(document['depth'] == 3 and document['committee'] == cluster.committee,
        f'the edit and the declared committee in {document}')
require('No change' in cluster.cli.run_with_address(COMMAND_ID, 'config', 'apply', path).text,
        'that the file is still in force')
require('holds the seat of' in cluster.cli.run_with_address(COMMAND_ID, 'status').text, 'the substitutes in the status')
require('acceptor-replacement' in cluster.cli.run_with_address(COMMAND_ID, 'config', 'log').text,
        'the replacement in the log')
require(cluster.http.get_metric(COMMAND_ID, 'gridpact_substitute_acceptors') == len(substitutes),
        'the substitutes in the metric')
require(any('interface=automatic' in cluster.read_log(i) for i in cluster.ids), 'an audit entry at the origin')

survivors = list(cluster.processes)
cluster.kill_nodes()
cluster.disks.erase_data(substitutes[:1])
cluster.start_nodes(survivors)
has_recovered = poll_until(lambda: cluster.has_output(ORDER_KW), 40)
cluster.http.print_statuses(substitutes[:1])
report_result(not has_recovered, f'expected valid outputs of {ORDER_KW} kW within 40 s of the restart')
