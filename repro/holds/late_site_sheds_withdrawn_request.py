#!/usr/bin/python3
"""All links have an undeclared 130 ms, so the cluster has a stride. One site's datagrams take 500 ms more.
It proposes, and withdraws 1.5 s later, before anything is shed.

Expected: no slot from 2 s after the withdrawal raises the output to that value. --control omits the 500 ms.
--delay=0 omits the 130 ms. --extra sets the 500 ms.
"""
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, start_thread

SITE, LIMIT_SLOTS, ATTEMPT_COUNT = 8, 8, 4
network = Network()
cluster = Cluster(9, 1, clients=HTTP_ONLY)
cluster.start_and_wait_for_output(0)
common_rules = [LinkRule(delay_ms=get_option('delay', 130))]
network.set_rules(common_rules)
time.sleep(9)
rise_delays = []
for kilowatts in range(10000, 10000 + ATTEMPT_COUNT):
    network.set_rules(common_rules + [LinkRule(senders={SITE}, delay_ms=get_option('extra', 500))] * (not IS_CONTROL))
    time.sleep(0.5)
    first_slot = get_slot()
    start_thread(cluster.http.put_proposal, SITE, kilowatts)
    time.sleep(1.5)
    withdrawal_slot = get_slot()
    cluster.http.send_request(SITE, 'DELETE', '/v1/proposal')
    network.set_rules(common_rules)
    time.sleep(6)
    rows = cluster.http.list_slots(0, first_slot, get_slot())
    rise_delays += [row['slot'] - withdrawal_slot for row in rows if row.get('output_kw') == kilowatts and row['applied_at']][:1]
report_result(max(rise_delays, default=0) >= LIMIT_SLOTS, f'slots from a withdrawal to the rise: expected under {LIMIT_SLOTS}, got {rise_delays}')
