#!/usr/bin/python3
"""Three of seven acceptors are down, so a site outside the committee that restarts stays fenced. The cluster is armed, and an
operator orders 120,000 kW.
Expected: 9 s after the restart, the fleet view lists the site as live only if the site's own status is live.
--control omits the restart."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(12, 2, ['--sheddable-kw', 100000])
observer, site = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
time.sleep(2)
for i in cluster.committee[-3:]:
    cluster.kill_nodes([i])
    time.sleep(1)
if not IS_CONTROL:
    cluster.kill_nodes([site])
    cluster.start_nodes([site])
time.sleep(5)
wait_until(lambda: cluster.cli.run_with_address(observer, 'order', 120000, check=False).exit_status == 0)
time.sleep(4)
cluster.wait_for_output(120000, [observer])


def is_misreported() -> bool:
    sites = cluster.http.get_json(observer, '/v1/fleet?sites=live').get('sites') or []
    time.sleep(0.2)
    return any(entry['id'] == site for entry in sites) and not cluster.http.get_status(site)['live']


misreported_count = sum(is_misreported() for _ in range(10))
report_result(misreported_count > 5, f'{misreported_count} of 10 fleet views list site={site} as live while it is fenced; '
              f'its status: {cluster.http.format_status(site)}')
