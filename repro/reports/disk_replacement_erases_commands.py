#!/usr/bin/python3
"""Site 4 receives an order, a block and a release, and then restarts with an empty data directory.
Expected: the event report lists each command once, with its site and its user.

Usage: BINARY [--control]. The control keeps the data directory."""
from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result

cluster = LoadCluster()
for arguments in (['order', 70000], ['block', 2], ['release']):
    cluster.cli.run_with_id(4, *arguments)
cluster.kill_nodes([4])
if not IS_CONTROL:
    cluster.disks.erase_data([4])
cluster.start_nodes([4])
cluster.wait_for_output(0)
commands = [(request['site']['id'], request['source'], request['action'], request['outcome'])
            for request in cluster.read_event()['requests']]
expected = [(4, 'local', action, 'decided') for action in ('order', 'block', 'release')]
report_result(commands != expected, f'commands={commands}, expected {expected}')
