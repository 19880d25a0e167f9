#!/usr/bin/python3
"""The record shows what reads returned; after a wrong clock, the output is unknown only until the clock is right again (docs/record.md#precision).

A site's clock is 5 s ahead for 1 s, and is corrected just before a slot boundary. The site is valid again at once, but its record
has no output until the next change. --control leaves the clocks right.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, sleep_until_offset

cluster = Cluster(5, 1)
cluster.start_nodes(cluster.ids, clock_offset_s=1e-6)
cluster.wait_for_output(0)
assert cluster.http.put_proposal(0, 100000).status == 200
cluster.wait_for_output(100000)
first_slots = {}
for site in cluster.ids[:4]:
    cluster.set_clock_offset(site, 0 if IS_CONTROL else 5)
    time.sleep(1)
    sleep_until_offset(235)
    cluster.set_clock_offset(site, 0)
    time.sleep(1)
    cluster.wait_for_output(100000)
    first_slots[site] = get_slot() + 1
time.sleep(20)
cluster.wait_for_output(100000)
missing_s, last_slot = {}, get_slot() - 1
for site, first_slot in first_slots.items():
    spans = cluster.http.get_json(site, f'/v1/history?from={first_slot}&to={last_slot}')['outputs']
    missing_s[site] = round((last_slot + 1 - first_slot) / 4 - sum(span['until_us'] - span['from_us'] for span in spans if span.get('valid')) / 1e6, 1)
report_result(max(missing_s.values()) > 3, f'seconds without a valid span since each site was valid again: {missing_s}')
