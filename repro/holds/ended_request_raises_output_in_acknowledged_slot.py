#!/usr/bin/python3
"""A site's request stands for one slot, in which its offer is lost, and its source then writes 0 kW. The slot's number
is a multiple of 4, so it is acknowledged even among steady slots, and the census of that slot has the request.
Expected: no slot that starts over 300 ms after the write of 0 kW raises the output. --control loses no datagram."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, sleep_until_offset, start_thread

ACKNOWLEDGEMENT_PERIOD_SLOTS = 4
cluster = Cluster(9, 1, ['--delay-ms', 100])
cluster.start_and_wait_for_output(0)
site, *other_sites = cluster.list_others(cluster.committee)[::-1]
for other_site in other_sites:
    cluster.http.put_confirmed_proposal(other_site, 0)
for attempt in range(1, 7):
    cluster.wait_for_output(0)
    time.sleep(4)
    while (get_slot() + 2) % ACKNOWLEDGEMENT_PERIOD_SLOTS:
        sleep_until_offset(5)
    sleep_until_offset(20)
    if not IS_CONTROL:
        firewall.drop_datagrams([site], cluster.ids, firewall.OFFERS)
    client = start_thread(cluster.http.put_proposal, site, 1000 * attempt)
    first_slot = sleep_until_offset(100)
    end_time = time.time()
    withdrawal = start_thread(cluster.http.put_confirmed_proposal, site, 0)
    sleep_until_offset(100)
    firewall.clear_rules()
    client.join()
    withdrawal.join()
    time.sleep(max(0, end_time + 4 - time.time()))
    rows = cluster.http.list_slots(0, first_slot - 1, first_slot + 14)
    rise_slot = next((row['slot'] for row in rows if row.get('output_kw')), 0)
    if rise_slot / 4 > end_time + 0.3:
        report_result(True, f'attempt={attempt}: the output rose {rise_slot - first_slot} slots after the only slot of the request')
report_result(False, 'no ended request raised the output')
