#!/usr/bin/python3
"""A site is killed, and an order follows at once. Expected: the reply names that site, and the fleet's figures never show
its share as shed without saying that a site has not answered. --control waits 3 s between the kill and the order."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import sleep_until_offset, start_thread

cluster = Cluster(7, 1, ['--sheddable-kw', 100000], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
false_reports = []
for site in (6, 2):
    time.sleep(4)
    sleep_until_offset(100)
    cluster.kill_nodes([site])
    time.sleep(3 if IS_CONTROL else 0)
    replies = []
    thread = start_thread(lambda: replies.append(cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': 350000})))
    end = time.time() + 2.5
    while time.time() < end:
        fleet = cluster.http.get_json(0, '/v1/fleet?sites=all')
        if fleet['sites'][site]['shed_kw'] and not fleet.get('unnamed_site_count'):
            false_reports.append(fleet['sites'][site])
        time.sleep(0.005)
    thread.join()
    assert replies[0].status == 200, replies[0]
    if site not in [absent['id'] for absent in replies[0].body.get('balance', {}).get('sites', [])]:
        false_reports.append(replies[0].body)
    cluster.http.send_request(0, 'POST', '/v1/release')
    cluster.start_nodes([site])
    cluster.wait_for_output(0)
report_result(bool(false_reports), f'expected no report that omits the dead site, got {false_reports[:3]}')
