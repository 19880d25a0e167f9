#!/usr/bin/python3
"""An order of 60,000 kW and a block stand while the committee is changed. Both are ended later. Another site then holds 70,000 kW.
After a full stop the new acceptors have empty disks, and the operator runs `resume`. The site lowers its request to 0, and `release --absent` follows, which ends no order.
Expected: the output falls to 0 kW, and nobody is blocked.

Usage: BINARY [--control]. The control ends the order and the block before the change of the committee."""
from operator_harness import *


def end_commands():
    cluster.run_client(source, 'release')
    cluster.run_client(source, 'unblock', blocked_site)
    cluster.wait_for_output(0)


cluster = OperatorCluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
added_acceptor, blocked_site, source = cluster.list_others(cluster.committee)[:3]
committee = cluster.committee[1:] + [added_acceptor]
cluster.run_client(source, 'order', 60000)
cluster.run_client(source, 'block', blocked_site)
if IS_CONTROL:
    end_commands()
edited_path = cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(re.sub(r'committee: .*', f'committee: {committee}', cluster.run_client(source, 'config', 'show').stdout))
cluster.run_client(source, 'config', 'apply', edited_path)
time.sleep(2)
if not IS_CONTROL:
    end_commands()
cluster.write_accepted_proposal(source, 70000)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.stop_nodes()
cluster.erase_disks(committee)
cluster.start_nodes(cluster.ids)
time.sleep(4)
wait_until(lambda: cluster.run_client(committee[0], 'resume', check=False).returncode == 0)
cluster.wait_for_output(70000)
cluster.start_masters({source: 0})
cluster.run_client(source, 'release', '--absent')
time.sleep(6)
print(cluster.describe_state(source))
output_kw, blocked = cluster.get_output_kw(source), cluster.get_status(source)['blocked']
report_result(output_kw != 0 or bool(blocked), f'output_kw={output_kw}, blocked_count={len(blocked)} 6 s after the only request was lowered to 0 (expected 0 and 0)')
