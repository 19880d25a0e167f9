#!/usr/bin/python3
"""All links fail just as `maintenance on` runs at two acceptors, of which the cluster can spare one. Neither command gets a result.
Both controllers restart, and the links return.
Expected: within 15 s, at most one of the two is in maintenance, and the other is in service. --control omits the restart."""
from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, run_in_parallel, sleep_until_offset, wait_until

cluster = Cluster(7, 1)
sites = cluster.committee[:2]
firewall.create_table()
cluster.start_and_wait_for_output(0)


def enter_maintenance(site: int) -> None:
    print(f'site={site} status={cluster.http.send_request(site, "PUT", "/v1/maintenance", timeout_s=20).status}')


def list_states() -> list[str]:
    return sorted(cluster.http.get_status(site)['maintenance'] for site in sites)


sleep_until_offset(150)
firewall.drop_all_datagrams()
run_in_parallel(enter_maintenance, sites)
assert list_states() == ['entering', 'entering'], f'states={list_states()}, expected two requests without a result'
if not IS_CONTROL:
    cluster.kill_nodes(sites)
    cluster.start_nodes(sites)
    wait_until(lambda: all(cluster.http.get_status(site) for site in sites))
firewall.clear_rules()
is_settled = poll_until(lambda: list_states() in (['off', 'on'], ['off', 'off']), 15)
report_result(not is_settled, f'expected at least one site in service and none entering, got {list_states()}')
