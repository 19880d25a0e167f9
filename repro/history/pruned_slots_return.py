#!/usr/bin/python3
"""With retention_slots=1024, one of three sites is stopped until the others have deleted the segments of its last slots.
It returns with its disk, and the retention is raised. A run takes about 9 minutes.
Expected ("a higher retention brings no slot back"): those slots still get status 410 at the sites that deleted them.

--control replaces the stopped site's disk.
"""
import os
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import get_slot, wait_until

STOPPED_SITE, RUNNING_SITES, REQUEST_KW, STATUS_GONE = 2, [0, 1], 50000, 410


def get_oldest_segment_slot(i):
    return min(int(name.split('-')[1]) for name in os.listdir(cluster.get_data_directory(i)) if name.startswith('history-'))


def count_readable_slots():
    return sum(cluster.http.send_request(i, 'GET', f'/v1/slots/{slot}').status != STATUS_GONE for i in RUNNING_SITES for slot in outcomes)


cluster = Cluster(3, 1, clients=HTTP_ONLY)
cluster.edit_cluster_file(lambda text: set_key(text, 'retention_slots', 1024))
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, REQUEST_KW, 100000)
first_slot = get_slot()
time.sleep(6)
last_slot = get_slot() - 4
outcomes = cluster.http.read_outcomes(0, first_slot, last_slot)
cluster.stop_nodes([STOPPED_SITE])
wait_until(lambda: all(get_oldest_segment_slot(i) > last_slot for i in RUNNING_SITES), 700, 1)
assert count_readable_slots() == 0, f'expected status {STATUS_GONE} for slots {first_slot} to {last_slot}'
cluster.disks.erase_data([STOPPED_SITE] if IS_CONTROL else [])
cluster.start_nodes([STOPPED_SITE])
cluster.wait_for_output(REQUEST_KW)
time.sleep(5)
cluster.cli.apply_edit(0, lambda text: set_key(text, 'retention_slots', 100000))
time.sleep(20)
readable_count = count_readable_slots()
has_same_outcomes = bool(readable_count) and cluster.http.read_outcomes(0, first_slot, last_slot) == outcomes
report_result(readable_count, f'expected status {STATUS_GONE} for {2 * len(outcomes)} reads, got another for {readable_count}; has_same_outcomes={has_same_outcomes}')
