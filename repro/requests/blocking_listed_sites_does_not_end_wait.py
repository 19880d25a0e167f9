#!/usr/bin/python3
"""Three members of a replica group hold 1,000 kW. Two crash and the third restarts, so a withdrawn hold does not fall (N26). The operator
blocks each site in absent_groups, as docs/policy.md says. Expected: the output falls. The control also blocks the restarted site."""
from harness import *

cluster = Cluster(12, 4)
group = min(compute_replica_groups(cluster.ids).values(), key=lambda group: len(set(group[:3]) & set(cluster.committee)))
crashed_sites, restarted_site, relay_site = group[:2], group[2], cluster.list_others(group)[0]


def write_confirmed_proposal(i, kilowatts):
    wait_until(lambda: cluster.write_proposal(i, kilowatts) == 0)


def list_absent_groups():
    return {site['id'] for site in cluster.get_json(relay_site, '/v1/status')['absent_groups']}


def poll_until(read_value, is_expected):
    deadline = time.monotonic() + 20
    while not is_expected(value := read_value()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
for i in group[:3]:
    write_confirmed_proposal(i, 1000)
write_confirmed_proposal(relay_site, 50000)
cluster.wait_for_output(50000)
cluster.kill_nodes(group[:3])
cluster.start_nodes([restarted_site])
cluster.wait_for_output(50000)
write_confirmed_proposal(relay_site, 0)
listed = poll_until(list_absent_groups, lambda sites: sites >= set(group[:3]))
assert listed, 'absent_groups is empty, expected a site'
for site in listed | {restarted_site} if IS_CONTROL else listed:
    wait_until(lambda: cluster.run_cli(relay_site, 'block', site)[0] == 0)
kilowatts = poll_until(lambda: cluster.get_summary(relay_site)['output_kw'], lambda kilowatts: kilowatts <= 1000)
report_result(kilowatts > 1000, f'after blocking {listed}: expected at most 1000 kW, got {kilowatts} kW with absent_groups={list_absent_groups()}')
