#!/usr/bin/python3
"""Site 4 runs `key replace`. An operator then applies an outdated cluster file, which still has the old public key,
with --base-epoch. The change waits for the site's private key, is abandoned, and `config apply` fails.
All other sites restart. Site 4 then starts with the replaced key, more than 10 s after both changes.

Expected (K4, C1): the failed change has changed nothing, so the peers refuse the replaced key, and log a security event.
--control omits the failed change. To end it early, the file has max_excluded: 0, and site 4 stops during the wait.
--wait-for-timeout=1 applies the unedited file instead, and waits the 2 minutes.
"""
import shutil
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import start_thread

SITE_ID, WAITS_FOR_TIMEOUT = 4, get_option('wait-for-timeout', 0)
cluster = Cluster(5, 1, ['--zones', 5], clients=HTTP_OUTPUTS)
peer_ids, old_key_path = cluster.list_others([SITE_ID]), f'{cluster.directory}/old.key'
shutil.copy(f'{cluster.directory}/keys/{SITE_ID}.key', old_key_path)
cluster.start_and_wait_for_output(0)
outdated_text = cluster.cli.show_configuration(0)
cluster.cli.run_with_id(SITE_ID, 'key', 'replace')
cluster.http.wait_for_stage(0, 'stable')
time.sleep(3)
if not IS_CONTROL:
    path = cluster.write_file('outdated.yaml', outdated_text if WAITS_FOR_TIMEOUT else set_key(outdated_text, 'max_excluded', 0))
    results = []
    change = start_thread(lambda: results.append(cluster.cli.run_with_address(0, 'config', 'apply', path, '--base-epoch', 2, check=False)))
    cluster.http.wait_for_stage(0, 'preparing')
    time.sleep(2)
    if not WAITS_FOR_TIMEOUT:
        cluster.stop_nodes([SITE_ID])
    change.join()
    print(results[0].stderr.strip().splitlines()[-1])
    assert results[0].exit_status == 1, f'config apply gave {results[0]}, expected exit_status=1'
cluster.stop_nodes()
cluster.start_nodes(peer_ids)
cluster.wait_for_output(0)
time.sleep(11)
summary = cluster.http.get_summary(0)
assert (summary['epoch'], summary['stage']) == (2, 'stable'), f'summary={summary}, expected the stable epoch 2'

cluster.disks.erase_data([SITE_ID])
cluster.start_nodes([SITE_ID], flags=['--site-key', old_key_path])
time.sleep(10)
refusing_ids = [i for i in peer_ids if 'security_event=refused_credential' in cluster.read_log(i)]
print(cluster.http.get_status(0).get('peer_problems'))
report_result(not refusing_ids, f'expected that sites {peer_ids} refuse the replaced key, got refusing_ids={refusing_ids}')
