#!/usr/bin/python3
"""Three sites hold 1,000 kW. Two crash, and the third restarts. Another site then lowers 50,000 kW to 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 1,000 kW, `bounds` names exactly those three, and blocking them restores
the load. --control uses `release --absent` instead of the blocks."""
from harness import *

cluster = Cluster(12, 4)
group = [0, 11, 10, 2]
restarted_site, relay_site = group[2], cluster.list_others(group)[0]


def write_confirmed_proposal(i, kilowatts):
    wait_until(lambda: cluster.write_proposal(i, kilowatts) == 0)


def list_bounded_sites():
    return {bound['site']['id'] for bound in cluster.get_json(relay_site, '/v1/status')['bounds']}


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
held_kw = poll_until(lambda: cluster.get_summary(relay_site)['output_kw'], lambda kilowatts: kilowatts <= 1000)
listed = poll_until(list_bounded_sites, lambda sites: sites == set(group[:3]))
if (held_kw, listed) != (1000, set(group[:3])):
    report_result(True, f'expected 1000 kW and the bounds of {group[:3]}, got {held_kw} kW and those of {listed}')
for arguments in [('release', '--absent')] if IS_CONTROL else [('block', site) for site in listed]:
    wait_until(lambda: cluster.run_cli(relay_site, *arguments)[0] == 0)
kilowatts = poll_until(lambda: cluster.get_summary(relay_site)['output_kw'], lambda kilowatts: kilowatts == 0)
report_result(kilowatts != 0, f'after ending the holds of {listed}: expected 0 kW, got {kilowatts} kW with the bounds of {list_bounded_sites()}')
