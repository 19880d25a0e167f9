#!/usr/bin/python3
"""Blocks and unblocks within the documented limit must not disarm a cluster that has no fault.

Trigger: 40 controllers, max_faults=15, links of 96 kbit/s that are exactly as declared. An operator blocks 32 sites, and unblocks each again.
Control: the same commands all name one site.
Expected: 15 s after the last command, at least 90% of the reads are valid, and a new request is shed within 5 s.
"""
import collections
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import start_thread

RATE_KBIT_S = 96
network = Network()
cluster = Cluster(40, 15, ['--rate-kbit-s', RATE_KBIT_S], clients=HTTP_ONLY_SHORT_TIMEOUT)
network.set_rules(build_link_rules(cluster.ids, rate_kbit_s=RATE_KBIT_S) + [LinkRule(delay_ms=3)])
cluster.start_nodes(cluster.ids)
cluster.http.put_confirmed_proposal(0, 1000)
cluster.wait_for_output(1000)


def send_command(method, site):
    return cluster.http.send_request(0, method, f'/v1/blocked/id:{site}', timeout_s=6).status


def send_commands(method, sites):
    """Send one command per 500 ms, and return the threads that wait for the replies."""
    threads = []
    for site in sites:
        threads.append(start_thread(lambda site: statuses.append(send_command(method, site)), site))
        time.sleep(0.5)
    return threads


statuses, sites = [], [1] * 32 if IS_CONTROL else range(1, 33)
for thread in send_commands('PUT', sites) + send_commands('DELETE', sites):
    thread.join()
time.sleep(15)
proposal_status = cluster.http.put_proposal(0, 50000)
start, shed_after_s, valid_count, read_count = time.time(), None, 0, 0
while time.time() < start + 20:
    output = cluster.http.get_status(read_count % 40)['output']
    valid_count, read_count = valid_count + output['valid'], read_count + 1
    if shed_after_s is None and output['setpoint_kw'] == 50000:
        shed_after_s = round(time.time() - start, 1)
    time.sleep(0.1)
print({key: cluster.http.get_status(0).get(key) for key in ('reason', 'blocked', 'unlisted', 'action_delay_slots')})
report_result(valid_count < 0.9 * read_count or shed_after_s is None or shed_after_s > 5,
              f'command_statuses={dict(collections.Counter(statuses))} proposal={proposal_status} shed_after_s={shed_after_s} valid_count={valid_count} of read_count={read_count}')
