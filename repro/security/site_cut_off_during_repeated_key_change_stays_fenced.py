#!/usr/bin/python3
"""An operator moves a cluster to site keys (docs/security.md). The first `config apply` is abandoned, because one site lacks its key file.
The operator installs that file, and applies the same keys again while another site is cut off for 15 s.

Expected: that site has a valid output within 20 s after its link returns. --control leaves its link up.
To end the first change early, its file has max_excluded: 0, and the site without the key stops during the wait.
--wait-for-timeout=1 applies the same file twice instead, and waits the 2 minutes.
"""
import os
import re
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.firewall import clear_rules, isolate_nodes
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, start_thread

WAITS_FOR_TIMEOUT = get_option('wait-for-timeout', 0)
cluster = Cluster(7, 1, ['--zones', 7], clients=HTTP_OUTPUTS)
cut_off_id, keyless_id = cluster.list_others(cluster.committee)[-2:]
key_path = f'{cluster.directory}/keys/{keyless_id}.key'
public_keys = [re.search(rf'id: {i},.*public_key: ([^,}}]*)', cluster.read_cluster_file())[1].strip("'") for i in cluster.ids]
cluster.edit_cluster_file(lambda text: re.sub(r', public_key: [^,}]*', '', text))
os.rename(key_path, key_path + '.saved')
cluster.start_and_wait_for_output(0)
document = cluster.cli.show_document(0)
for i in cluster.ids:
    find_entry(document, i)['public_key'] = public_keys[i]
first_path = cluster.write_document(document if WAITS_FOR_TIMEOUT else document | {'max_excluded': 0})
results = []
change = start_thread(lambda: results.append(cluster.cli.run_with_address(0, 'config', 'apply', first_path, check=False, timeout_s=150)))
cluster.http.wait_for_stage(0, 'preparing')
time.sleep(2)
if not WAITS_FOR_TIMEOUT:
    cluster.stop_nodes([keyless_id])
change.join()
print(results[0].stderr.strip().splitlines()[-1])
assert results[0].exit_status == 1, f'config apply gave {results[0]}, expected exit_status=1'
os.rename(key_path + '.saved', key_path)
if not WAITS_FOR_TIMEOUT:
    cluster.start_nodes([keyless_id])
cluster.wait_for_output(0)
time.sleep(8)

if not IS_CONTROL:
    isolate_nodes([cut_off_id])
    time.sleep(2)
cluster.cli.apply_document(0, document)
time.sleep(13)
clear_rules()
is_valid = poll_until(lambda: cluster.has_output(0, [cut_off_id]), 20)
report_result(not is_valid, f'expected a valid output at site {cut_off_id}, got {cluster.http.format_status(cut_off_id)}')
