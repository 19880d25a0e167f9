#!/usr/bin/python3
"""Three sites hold 1,000 kW. Two crash, and the third restarts. Another site then lowers 50,000 kW to 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 1,000 kW, `bounds` names exactly those three, and blocking them restores
the load. --control uses `release --absent` instead of the blocks."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(12, 4)
group = [0, 11, 10, 2]
restarted_site, relay_site = group[2], cluster.list_others(group)[0]


def list_bounded_sites():
    return {bound['site']['id'] for bound in cluster.http.get_status(relay_site)['bounds']}


def poll_value(read_value, is_expected):
    deadline = time.monotonic() + 20
    while not is_expected(value := read_value()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


cluster.start_and_wait_for_output(0)
for i in group[:3]:
    cluster.modbus.write_confirmed_proposal(i, 1000, timeout_s=20)
cluster.modbus.write_confirmed_proposal(relay_site, 50000, timeout_s=20)
cluster.wait_for_output(50000)
cluster.kill_nodes(group[:3])
cluster.start_nodes([restarted_site])
cluster.wait_for_output(50000)
cluster.modbus.write_confirmed_proposal(relay_site, 0, timeout_s=20)
held_kw = poll_value(lambda: cluster.http.get_summary(relay_site)['output_kw'], lambda kilowatts: kilowatts <= 1000)
listed = poll_value(list_bounded_sites, lambda sites: sites == set(group[:3]))
if (held_kw, listed) != (1000, set(group[:3])):
    report_result(True, f'expected 1000 kW and the bounds of {group[:3]}, got {held_kw} kW and those of {listed}')
for arguments in [('release', '--absent')] if IS_CONTROL else [('block', site) for site in listed]:
    wait_until(lambda: cluster.cli.run_with_address(relay_site, *arguments, check=False).exit_status == 0)
kilowatts = poll_value(lambda: cluster.http.get_summary(relay_site)['output_kw'], lambda kilowatts: kilowatts == 0)
report_result(kilowatts != 0, f'after ending the holds of {listed}: expected 0 kW, got {kilowatts} kW with the bounds of {list_bounded_sites()}')
