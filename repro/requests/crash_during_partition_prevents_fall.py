#!/usr/bin/python3
"""The relays of 20 of 24 sites shed load, and raise their value just as a partition separates 10 of them for 4 s. At its end, two of the four sites
without a request crash (t = 4). Nothing restarts. After the repair every write is confirmed, and later all write 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 0 kW. --control leaves the partition out."""
from harness import *

cluster = Cluster(24, 4)
group = [20, 18, 5, 8]
relay_sites = cluster.list_others(group)


def start_writes(kilowatts):
    return [start_thread(wait_until, lambda site=site: cluster.put_proposal(site, kilowatts)[0] == 200, 30) for site in relay_sites]


def join_threads(threads):
    for thread in threads:
        thread.join()


cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(4)
join_threads(start_writes(50000))
cluster.wait_for_output(50000)
isolated_ids = [1, 9, 11, 14, 16, 17, 19, 21, 22, 23]
if not IS_CONTROL:
    cluster.isolate_nodes(isolated_ids)
writers = start_writes(60000)
time.sleep(4)
cluster.kill_nodes(group[:2])
cluster.clear_rules()
join_threads(writers)
cluster.wait_for_output(60000)
time.sleep(5)
join_threads(start_writes(0))
time.sleep(15)
summary = cluster.get_summary(relay_sites[0])
print(f'group={group}', summary)
report_result(summary['output_kw'] != 0, f'15 s after every request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
