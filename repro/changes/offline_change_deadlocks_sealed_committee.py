#!/usr/bin/python3
"""The documented steps of `config offline` must not stop a cluster permanently while a change of the committee is sealed.

Trigger: acceptor 0 is down, and `config apply` replaces it. The network fails after the seal, and all controllers are stopped.
The operator follows `config offline --help`. If acceptor 1 refuses to prepare the record, acceptor 0 does, which has no seal.
Acceptor 0 takes the record, and acceptor 1 refuses it. The operator does what the refusal says, and starts all controllers on the repaired network.
Control: the same without `config offline install`.
Expected: a new request is shed at all controllers within 20 s, or at the latest 10 s after `resume`.
"""
from harness import *

SUCCESSION_KIND = 28

cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.put_proposal(6, 1000)[0] == 200)
cluster.wait_for_output(1000)
absent, origin = cluster.committee[:2]
time.sleep(1)
cluster.kill_nodes([absent])
document = cluster.show_configuration(origin)
document['committee'] = cluster.committee[1:] + [next(i for i in cluster.ids if i not in cluster.committee)]
start_thread(cluster.try_configuration, origin, document)
# The network fails after the seal and before the choice. To make that instant repeatable, requests of phase 2 (accept) are dropped in advance.
run_nft(f'add rule inet probe input meta l4proto udp @th,67,5 {SUCCESSION_KIND} @th,104,24 0x020002 counter drop')
wait_until(lambda: 'packets 0 ' not in run_nft('list chain inet probe input'))
cluster.drop_all_datagrams()
time.sleep(1)
cluster.kill_nodes(list(cluster.processes), signal.SIGTERM)

document = parse_cluster_file(cluster.run_checked('config', 'show', '--data-dir', cluster.get_data_directory(origin)))
assert document['epoch'] == 1, f'stored epoch={document["epoch"]}, expected 1'
document['link']['delay_ms'] = 6
record_path = cluster.directory + '/record'
assert any(cluster.run_command('config', 'offline', 'prepare', cluster.write_cluster_file(document), '--data-dir', cluster.get_data_directory(i), '--out', record_path)[0] == 0
           for i in (origin, absent)), 'expected a record'
for i in [] if IS_CONTROL else cluster.committee:
    status, text = cluster.run_command('config', 'offline', 'install', record_path, '--data-dir', cluster.get_data_directory(i))
    print(f'install on acceptor {i}: status={status} {text}')
    if status != 0:
        for name in re.findall(r'delete the file "(.*?)"', text):
            os.remove(f'{cluster.get_data_directory(absent)}/{name}')
        break


def is_request_shed():
    cluster.put_proposal(6, 50000)
    time.sleep(0.6)
    return cluster.has_output(50000, [i for i in cluster.ids if i != absent])


cluster.clear_rules()
cluster.start_nodes(cluster.ids)
is_shed = poll_until(is_request_shed, 20)
if not is_shed:
    print('resume:', cluster.run_command('resume', cluster.get_address_flag(origin)))
    is_shed = poll_until(is_request_shed, 10)
cluster.print_statuses()
report_result(not is_shed, f'is_shed={is_shed}')
