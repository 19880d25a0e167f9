#!/usr/bin/python3
"""The documented steps of `config offline` must not stop a cluster permanently while a change of the committee is sealed.

Trigger: acceptor 0 is down, and `config apply` replaces it. The network fails after the seal, and all controllers are stopped.
The operator follows `config offline --help`. If acceptor 1 refuses to prepare the record, acceptor 0 does, which has no seal.
Acceptor 0 takes the record, and acceptor 1 refuses it. The operator does what the refusal says, and starts all controllers on the repaired network.
Control: the same without `config offline install`.
Expected: a new request is shed at all controllers within 20 s, or at the latest 10 s after `resume`.
"""
import os
import re
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import parse_document
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, start_thread, wait_until

cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_nodes(cluster.ids)
cluster.http.put_confirmed_proposal(6, 1000, 100000)
cluster.wait_for_output(1000)
absent, origin = cluster.committee[:2]
time.sleep(1)
cluster.kill_nodes([absent])
document = cluster.cli.show_document(origin)
document['committee'] = cluster.committee[1:] + [next(i for i in cluster.ids if i not in cluster.committee)]
start_thread(lambda: cluster.cli.apply_document(origin, document, check=False))
# The network fails after the seal and before the choice. To make that instant repeatable, requests of phase 2 (accept) are dropped in advance.
firewall.drop_all_datagrams(firewall.SUCCESSION_ACCEPTS)
wait_until(firewall.count_drops)
firewall.drop_all_datagrams()
time.sleep(1)
cluster.stop_nodes()

document = parse_document(cluster.cli.run_with_data_directory(origin, 'config', 'show').stdout)
assert document['epoch'] == 1, f'stored epoch={document["epoch"]}, expected 1'
document['link']['delay_ms'] = 6
record_path = cluster.directory + '/record'
assert any(cluster.cli.run_with_data_directory(i, 'config', 'offline', 'prepare', cluster.write_document(document), '--out', record_path, check=False).exit_status == 0
           for i in (origin, absent)), 'expected a record'
for i in [] if IS_CONTROL else cluster.committee:
    result = cluster.cli.run_with_data_directory(i, 'config', 'offline', 'install', record_path, check=False)
    print(f'install on acceptor {i}: status={result.exit_status} {result.text}')
    if result.exit_status != 0:
        for name in re.findall(r'delete the file "(.*?)"', result.text):
            os.remove(f'{cluster.get_data_directory(absent)}/{name}')
        break


def is_request_shed():
    cluster.http.put_proposal(6, 50000, 100000)
    time.sleep(0.6)
    return cluster.has_output(50000, [i for i in cluster.ids if i != absent])


firewall.clear_rules()
cluster.start_nodes(cluster.ids)
is_shed = poll_until(is_request_shed, 20)
if not is_shed:
    print('resume:', cluster.cli.run_with_address(origin, 'resume', check=False))
    is_shed = poll_until(is_request_shed, 10)
cluster.http.print_statuses(sorted(cluster.processes))
report_result(not is_shed, f'is_shed={is_shed}')
