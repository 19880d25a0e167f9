#!/usr/bin/python3
"""Three sites are destroyed, with t = 4, confirmation_count 2 and nothing shed. The operator releases, blocks them, and removes one.
Expected: the change is in force within 30 s, because no hold can exist. --control destroys two sites."""
from harness import *

cluster = Cluster(16, 4, ['--confirmation-count', '2'])
group = [11, 15, 2]
dead_sites, observer = group[:2 if IS_CONTROL else 3], 1
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(dead_sites)
time.sleep(4)
for arguments in [('release',)] + [('block', site) for site in dead_sites]:
    wait_until(lambda: cluster.run_cli(observer, *arguments)[0] == 0)
entry = f'{{id: {dead_sites[0]},'
status, text = cluster.apply_configuration(observer, lambda text: text.replace(entry, entry + ' removed: true,'), timeout_s=30)
assert status in (0, None), text
print(cluster.run_cli(observer, 'status')[1])
report_result(status is None, f'expected the removal within 30 s, got exit_status={status} {cluster.get_json(observer, "/v1/status")["configuration"]}')
