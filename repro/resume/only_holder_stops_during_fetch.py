#!/usr/bin/python3
"""A change adds a feeder table. All sites but one are restored from earlier backups, and learn of the new epoch from that one.
Its large datagrams are lost, so they cannot fetch the epoch, and it then stops for good.

Expected (docs/deployment.md, Lost disks): nothing is decided until the operator runs `resume`, which then starts the cluster.
--control stops that site before the others start.
"""
import time

from harness.cluster import Cluster
from harness.firewall import drop_datagrams
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

cluster = Cluster(7, 1, ['--zones', 7], clients=HTTP_OUTPUTS)
holder_id = cluster.list_others(cluster.committee)[-1]
restored_ids, acceptor_id = cluster.list_others([holder_id]), cluster.committee[0]


def resume_and_check_output() -> bool:
    cluster.http.send_request(acceptor_id, 'POST', '/v1/resume', timeout_s=1)
    return cluster.has_output(None, restored_ids)


cluster.start_and_wait_for_output(0)
cluster.disks.back_up_data(restored_ids)
rows = ''.join(f'controller-{index % 7},feeder-{index * 7919 % 10007},{500 + index * 31},1\n' for index in range(200))
cluster.cli.run_with_address(holder_id, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', 'site,feeder,nominal_kw,priority\n' + rows))
cluster.http.wait_for_stage(holder_id, 'stable')
cluster.stop_nodes(None if IS_CONTROL else restored_ids)
cluster.disks.restore_data(restored_ids)
drop_datagrams([holder_id], restored_ids, 'udp length > 600')
cluster.start_nodes(restored_ids)
if not IS_CONTROL:
    wait_until(lambda: cluster.http.get_status(acceptor_id).get('configuration', {}).get('fetching'))
    cluster.kill_nodes([holder_id])
    time.sleep(40)
    if cluster.has_output(None, [acceptor_id]):
        report_result(True, f'expected no valid output without a command, got {cluster.http.format_status(acceptor_id)}')
has_returned = poll_until(resume_and_check_output, 20, 1)
report_result(not has_returned, f'expected a valid output within 20 s of `resume`, got has_returned={has_returned} '
              f'reason={cluster.http.get_status(acceptor_id).get("reason")}')
