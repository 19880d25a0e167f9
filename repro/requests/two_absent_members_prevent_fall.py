#!/usr/bin/python3
"""All controllers lose power while 50,000 kW are shed. Two sites that have never had a request stay down (t = 4).
Expected (docs/policy.md#absent-and-restarted-sites): the output follows the only request to 0 kW. --control keeps only one site down.
--first-start: confirmation_count is 2, nothing restarts, and the two sites have never been started.
--one-restart: confirmation_count is 2, the two sites crash at 0 kW, and only a third site restarts."""
from harness import *

is_first_start, is_one_restart = '--first-start' in sys.argv, '--one-restart' in sys.argv
confirmation_count = 2 if is_first_start or is_one_restart else 1
cluster = Cluster(16, 4, ['--confirmation-count', str(confirmation_count)])
group = [11, 15, 2, 0]
absent_sites = group[:1 if IS_CONTROL else 2]
relay_sites = cluster.list_others(group)[:confirmation_count]


def write_proposals(kilowatts):
    for site in relay_sites:
        wait_until(lambda: cluster.put_proposal(site, kilowatts)[0] == 200)


cluster.start_nodes(cluster.list_others(absent_sites if is_first_start else []))
cluster.wait_for_output(0)
time.sleep(3)
if is_one_restart:
    cluster.kill_nodes(absent_sites)
    time.sleep(3)
    cluster.kill_nodes([group[2]], signal.SIGTERM)
    cluster.start_nodes([group[2]])
    time.sleep(5)
write_proposals(50000)
cluster.wait_for_output(50000)
if confirmation_count == 1:
    cluster.kill_nodes(cluster.ids)
    cluster.start_nodes(cluster.list_others(absent_sites))
    cluster.wait_for_output(50000)
write_proposals(0)
time.sleep(20)
summary = cluster.get_summary(relay_sites[0])
print(f'group={group} absent_sites={absent_sites}', summary)
report_result(summary['output_kw'] != 0, f'20 s after every request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
