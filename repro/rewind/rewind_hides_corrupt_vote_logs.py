#!/usr/bin/python3
"""The cluster runs 8 h ahead. Acceptors 3 and 4 of 5 are off while an operator blocks a site and orders 50,000 kW. The vote logs of acceptors 0 and 1 are then truncated,
and the operator rewinds by docs/rewind.md. Acceptor 2, which has an intact disk, starts 8 s after the others. A master writes 0 kW each second.

Expected (O11, O16, O4): the damage is reported or the rewind refused, the cluster waits for acceptor 2, and the order stays.
--control leaves the vote logs intact. --no-rewind truncates them with correct clocks and no rewind, and is a second control.
"""
import glob
import os
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import decide_commands_without_two_acceptors, start_with_late_acceptor
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

needs_rewind = '--no-rewind' not in sys.argv
cluster = Cluster(7, 1, ['--zones', '7'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.stop_nodes(cluster.ids)
cluster.start_nodes(cluster.ids, flags=['--modbus-listen='], clock_offset_s=8 * 3600 if needs_rewind else 0)
cluster.wait_for_output(0)
decide_commands_without_two_acceptors(cluster)
cluster.stop_nodes()
for i in () if IS_CONTROL else (0,) if '--one-log' in sys.argv else (0, 1):
    for path in glob.glob(cluster.get_data_directory(i) + '/votes-*'):
        os.truncate(path, 0)
messages = ''
if needs_rewind:
    cluster.cli.prepare_rewind()
    for i in cluster.ids:
        result = cluster.cli.apply_rewind(i, check=False)
        if result.exit_status != 0 and 'vote log' in result.text:
            report_result(False, 'expected a refusal or the order, got ' + result.text.splitlines()[-1])
        assert result.exit_status == 0, result.text
        messages += result.text
outputs = start_with_late_acceptor(cluster)
is_reported, blocked = 'vote log' in messages + cluster.read_log(0), [site['id'] for site in cluster.http.get_status(6)['blocked']]
report_result((0, True) in outputs, f'expected (output_kw, valid)=(50000, True) and blocked=[5], got {cluster.http.get_output(6)} and blocked={blocked}; is_reported={is_reported}')
