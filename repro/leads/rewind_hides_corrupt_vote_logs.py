#!/usr/bin/python3
"""The cluster runs 8 h ahead. Acceptors 3 and 4 of 5 are off while an operator blocks a site and orders 50,000 kW. The vote logs of acceptors 0 and 1 are then truncated,
and the operator rewinds by docs/rewind.md. Acceptor 2, which has an intact disk, starts 8 s after the others. A master writes 0 kW each second.

Expected (O11, O16, O4): the damage is reported or the rewind refused, the cluster waits for acceptor 2, and the order stays.
--control leaves the vote logs intact. --no-rewind truncates them with correct clocks and no rewind, and is a second control.
"""
import glob
from harness import *
from wall_clock import start_process

needs_rewind = '--no-rewind' not in sys.argv
cluster = Cluster(7, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(1)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
for i in cluster.ids:
    cluster.processes[i] = start_process([cluster.binary, 'node', '--config', cluster.initial_file, '--id', str(i), '--data-dir', cluster.get_data_directory(i)],
                                         8 * 3600 if needs_rewind else 0, stderr=subprocess.DEVNULL)
cluster.wait_for_output(0)
time.sleep(1)
for i in (3, 4):
    cluster.kill_nodes([i], signal.SIGTERM)
time.sleep(1)
cluster.run_checked('block', 5, cluster.get_address_flag(0))
cluster.run_checked('order', 50000, cluster.get_address_flag(0))
time.sleep(2)
cluster.kill_nodes(list(cluster.processes), signal.SIGTERM)
for i in () if IS_CONTROL else (0,) if '--one-log' in sys.argv else (0, 1):
    for path in glob.glob(cluster.get_data_directory(i) + '/votes-*'):
        os.truncate(path, 0)
messages = ''
if needs_rewind:
    cluster.run_checked('rewind', 'prepare', '--config', cluster.initial_file)
    for i in cluster.ids:
        exit_status, text = cluster.run_command('rewind', 'apply', '--config', cluster.initial_file, '--id', i, '--data-dir', cluster.get_data_directory(i))
        if exit_status != 0 and 'vote log' in text:
            report_result(False, 'expected a refusal or the order, got ' + text.splitlines()[-1])
        assert exit_status == 0, text
        messages += text
cluster.start_nodes([0, 1, 3, 4, 5, 6])
outputs = set()
for second in range(14):
    if second == 8:
        cluster.start_nodes([2])
    cluster.write_modbus_proposal(6, 0)
    time.sleep(1)
    outputs.add(cluster.read_output(6))
is_reported, blocked = 'vote log' in messages + cluster.read_log(0), [site['id'] for site in cluster.get_status(6)['blocked']]
report_result((0, True) in outputs, f'expected (output_kw, valid)=(50000, True) and blocked=[5], got {cluster.read_output(6)} and blocked={blocked}; is_reported={is_reported}')
