#!/usr/bin/python3
"""Every site runs `key replace`, as docs/security.md suggests. One then gets a new disk, and starts with its installed cluster file.
Expected: its host problem does not advise installing the replaced key. --control starts it from a current `config show`."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(3, 1)
cluster.start_and_wait_for_output(0)
for i in cluster.ids:
    cluster.cli.run_with_id(i, 'key', 'replace')
time.sleep(12)
cluster.kill_nodes([2])
cluster.disks.erase_data([2])
cluster.start_nodes([2], config_path=cluster.write_file('current.yaml', cluster.cli.show_configuration(0)) if IS_CONTROL else '')
time.sleep(6)
reasons = [problem['reason'] for problem in cluster.http.get_status(2)['host']['problems']]
assert reasons or IS_CONTROL, 'expected a host problem at site 2'
report_result(any('Install that key' in reason for reason in reasons), f'host problems: {reasons}')
