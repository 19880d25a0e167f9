#!/usr/bin/python3
"""One of 3 controllers has a full disk, and another is restarted with SIGTERM. No controller stays down.

Expected: slots are decided again, at the latest after `gridpact resume`. The control leaves the disk with free space.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import wait_until

FULL_DISK_ID, OBSERVER_ID, RESTARTED_ID = 0, 1, 2
cluster = Cluster(3, 1, clients=HTTP_ONLY)
cluster.disks.mount_tmpfs(FULL_DISK_ID, 4096)
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    cluster.disks.fill_disk(FULL_DISK_ID)
    # A start repairs a corrupt copy of the identity, which needs free space.
    cluster.kill_nodes([FULL_DISK_ID])
    with open(cluster.get_data_directory(FULL_DISK_ID) + '/identity', 'r+b') as identity:
        identity.write(b'corrupt')
    cluster.start_nodes([FULL_DISK_ID])
    wait_until(lambda: 'disk failed' in cluster.http.get_status(FULL_DISK_ID).get('voting_problem', ''))
time.sleep(2)
cluster.wait_for_output(0)
cluster.stop_nodes([RESTARTED_ID])
cluster.start_nodes([RESTARTED_ID])
time.sleep(15)


def get_decision_age():
    status = cluster.http.get_status(OBSERVER_ID)
    return status['slot'] - status['newest_decided_slot']


resume_statuses = []
if get_decision_age() > 8:
    for i in cluster.ids:
        status, body = cluster.http.send_request(i, 'POST', '/v1/resume')
        resume_statuses.append(status)
        print(f'controller={i} reason={cluster.http.get_status(i)["reason"]!r} resume={status} {body}')
    time.sleep(10)
decision_age_slots, proposal_status = get_decision_age(), cluster.http.put_proposal(OBSERVER_ID, 5000).status
report_result(decision_age_slots > 8, f'expected a decision within 8 slots, unaided or after resume; got decision_age_slots={decision_age_slots} '
              f'resume_statuses={resume_statuses} proposal_status={proposal_status}')
