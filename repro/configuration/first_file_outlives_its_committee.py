#!/usr/bin/python3
"""All five declared acceptors die in turn, and get substitutes. Every controller keeps the first cluster file.
A site then starts with an empty disk. Next, all survivors are restored from backups. At last most substitutes lose
their disks, and the operator runs `resume`. Then the declared acceptors return.

Expected (docs/deployment.md#lost-disks): the order is valid at every running site after each step, and the declared
acceptors get their seats back. --control kills no acceptor.
"""
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

ORDER_KW, OBSERVER_ID, PLAIN_ID = 80000, 11, 10
cluster = Cluster(12, 1, ['--zones', 12, '--mass-loss', 'continue'], clients=HTTP_OUTPUTS)
cluster.edit_cluster_file(lambda text: set_key(text, 'acceptor_timeout_ms', 3000))
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(OBSERVER_ID, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)


def map_substitutes() -> dict[int, int]:
    substitutions = cluster.http.get_status(OBSERVER_ID)['committee']['substitutions']
    return {entry['acceptor']['id']: entry['substitute']['id'] for entry in substitutions}


def require_order(step: str) -> None:
    if not poll_until(lambda: cluster.has_output(ORDER_KW), 45):
        cluster.http.print_statuses(cluster.processes)
        report_result(True, f'expected valid outputs of {ORDER_KW} kW within 45 s {step}')


dead_ids: list[int] = []
for wave in [] if IS_CONTROL else [[0, 1], [2, 3], [4]]:
    cluster.kill_nodes(wave)
    dead_ids += wave
    wait_until(lambda: set(dead_ids) <= set(map_substitutes()), 60)
cluster.http.wait_for_stage(OBSERVER_ID, 'stable')
survivors, acceptors = cluster.list_others(dead_ids), [map_substitutes().get(i, i) for i in cluster.committee]

cluster.kill_nodes([PLAIN_ID])
cluster.disks.erase_data([PLAIN_ID])
cluster.start_nodes([PLAIN_ID])
require_order('of the start with an empty disk')

cluster.http.wait_for_stage(OBSERVER_ID, 'stable')
cluster.stop_nodes()
cluster.disks.back_up_data(survivors)
cluster.disks.restore_data(survivors)
cluster.start_nodes(survivors)
require_order('of the restore')

cluster.kill_nodes()
cluster.disks.erase_data(acceptors[:3])
cluster.start_nodes(survivors)
poll_until(lambda: cluster.cli.run_with_address(acceptors[4], 'resume', check=False).exit_status == 0, 30, 2)
require_order('of resume')

cluster.start_nodes(dead_ids)
require_order('of the return')
report_result(not poll_until(lambda: not map_substitutes(), 60), 'expected no substitute within 60 s of the return')
