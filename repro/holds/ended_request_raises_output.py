#!/usr/bin/python3
"""A site's offer is lost in one slot, and its source then writes 0 kW.
Expected: no slot that starts over 300 ms after that write raises the output. --control loses no datagram."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset

cluster = Cluster(9, 1, ['--delay-ms', 100])
cluster.start_and_wait_for_output(0)
site, *other_sites = cluster.list_others(cluster.committee)[::-1]
for other_site in other_sites:
    cluster.http.put_confirmed_proposal(other_site, 0)
for kilowatts in range(1000, 11000, 1000):
    cluster.wait_for_output(0)
    sleep_until_offset(100)
    if not IS_CONTROL:
        firewall.drop_datagrams([site], cluster.ids)
    cluster.http.send_request(site, 'PUT', '/v1/proposal', {'setpoint_kw': kilowatts, 'slot_count': 1000}, timeout_s=0.03)
    first_slot = sleep_until_offset(20)
    firewall.clear_rules()
    time.sleep(max(0, first_slot / 4 + 0.23 - time.time()))
    end_time = time.time()
    cluster.http.put_confirmed_proposal(site, 0)
    time.sleep(3)
    rows = cluster.http.list_slots(0, first_slot - 1, first_slot + 10)
    rise_slot = next((row['slot'] for row in rows if row.get('output_kw')), 0)
    if rise_slot / 4 > end_time + 0.3:
        report_result(True, f'the output rose {rise_slot - first_slot} slots after the only slot of the request')
report_result(False, 'no ended request raised the output')
