#!/usr/bin/python3
"""Site 4 runs `key replace`. An outdated cluster file with its old public key is then applied, and that change is abandoned.
Site 0 restarts alone, so it stays fenced. Site 4 starts with the replaced key.

Expected (K4, C1): site 0 refuses the replaced key, and logs a security event. --control omits the failed change.
"""
import shutil
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, start_thread

SITE_ID = 4
cluster = Cluster(5, 1, ['--zones', 5], clients=HTTP_OUTPUTS)
old_key_path, fenced_id = f'{cluster.directory}/old.key', 0
assert fenced_id in cluster.committee, f'committee={cluster.committee}, expected site {fenced_id} in it'
shutil.copy(f'{cluster.directory}/keys/{SITE_ID}.key', old_key_path)
cluster.start_and_wait_for_output(0)
outdated_text = cluster.cli.show_configuration(0)
cluster.cli.run_with_id(SITE_ID, 'key', 'replace')
cluster.http.wait_for_stage(0, 'stable')
if not IS_CONTROL:
    # With max_excluded: 0, the change ends as soon as site 4 stops.
    path = cluster.write_file('outdated.yaml', set_key(outdated_text, 'max_excluded', 0))
    results = []
    change = start_thread(lambda: results.append(cluster.cli.run_with_address(0, 'config', 'apply', path, '--base-epoch', 2, check=False)))
    cluster.http.wait_for_stage(0, 'preparing')
    time.sleep(2)
    cluster.stop_nodes([SITE_ID])
    change.join()
    assert results[0].exit_status == 1, f'config apply gave {results[0]}, expected exit_status=1'
    time.sleep(1)
cluster.stop_nodes()
cluster.start_nodes([fenced_id])
cluster.disks.erase_data([SITE_ID])
cluster.start_nodes([SITE_ID], flags=['--site-key', old_key_path])
is_refused = poll_until(lambda: 'security_event=refused_credential' in cluster.read_log(fenced_id), 15)
report_result(not is_refused, f'expected that site {fenced_id} refuses the replaced key, got is_refused={is_refused}')
