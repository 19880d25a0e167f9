#!/usr/bin/python3
# Expected failure: FI4
"""`release --absent` fails with status 409 in a disarmed cluster, and a site is cut off while it is pending. A `release` follows.

Expected: no audit log shows the failed command as decided. --control omits the partition of that site.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread

cluster = Cluster(size=12, max_faults=2)
observer_id, *absent_ids = cluster.list_others(cluster.committee)[:3]
cluster.edit_cluster_file(lambda text: set_key(text, 'max_excluded', 1))
firewall.create_table()
cluster.start_and_wait_for_output(0)
firewall.isolate_nodes(absent_ids)
time.sleep(2)


def isolate_observer() -> None:
    time.sleep(1)
    if not IS_CONTROL:
        firewall.isolate_nodes([observer_id])


start_thread(isolate_observer)
reply = cluster.http.send_request(0, 'POST', '/v1/release/absent', timeout_s=20)
assert reply.status == 409, f'release --absent got {reply}, expected status 409'
time.sleep(0.5)
require_success(cluster.http.send_request(0, 'POST', '/v1/release'))
time.sleep(1)
firewall.clear_rules()
cluster.wait_for_output(0)
time.sleep(2)
wrong_ids = [i for i in cluster.ids for entry in cluster.http.get_json(i, '/v1/audit')['entries'] if (entry['action'], entry['outcome']) == ('release_absent', 'decided')]
report_result(wrong_ids, f'controllers that log the failed release --absent as decided: expected none, got {wrong_ids}')
