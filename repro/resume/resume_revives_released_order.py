#!/usr/bin/python3
"""An order of 60,000 kW and a block stand while the committee is changed. Both are ended later. Another site then holds 70,000 kW.
After a full stop the new acceptors have empty disks, and the operator runs `resume`. The site lowers its request to 0, and `release --absent` follows, which ends no order.
Expected: the output falls to 0 kW, and nobody is blocked.

Usage: BINARY [--control]. The control ends the order and the block before the change of the committee."""
import re
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until


def end_commands():
    cluster.cli.run_with_id(source, 'release')
    cluster.cli.run_with_id(source, 'unblock', blocked_site)
    cluster.wait_for_output(0)


cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
added_acceptor, blocked_site, source = cluster.list_others(cluster.committee)[:3]
committee = cluster.committee[1:] + [added_acceptor]
cluster.cli.run_with_id(source, 'order', 60000)
cluster.cli.run_with_id(source, 'block', blocked_site)
if IS_CONTROL:
    end_commands()
edited_path = cluster.write_file('edited.yaml', re.sub(r'committee: .*', f'committee: {committee}', cluster.cli.run_with_id(source, 'config', 'show').stdout))
cluster.cli.run_with_id(source, 'config', 'apply', edited_path)
time.sleep(2)
if not IS_CONTROL:
    end_commands()
cluster.modbus.write_confirmed_proposal(source, 70000)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.stop_nodes()
cluster.disks.erase_data(committee)
cluster.start_nodes(cluster.ids)
time.sleep(4)
wait_until(lambda: cluster.cli.run_with_id(committee[0], 'resume', check=False).exit_status == 0)
cluster.wait_for_output(70000)
cluster.modbus.start_cyclic_writes({source: 0})
cluster.cli.run_with_id(source, 'release', '--absent')
time.sleep(6)
print(cluster.http.format_status(source))
output_kw, blocked = cluster.http.get_output_kw(source), cluster.http.get_status(source)['blocked']
report_result(output_kw != 0 or bool(blocked), f'output_kw={output_kw}, blocked_count={len(blocked)} 6 s after the only request was lowered to 0 (expected 0 and 0)')
