#!/usr/bin/python3
"""Seven sites (t = 2) declare links of 80 kbit/s and 100 ms, which gives a stride of 2. Two acceptors fail permanently.
A site whose syncs take 700 ms sends `decided` for an instance, and `refused` for the slot that this decision implies.
The five running sites then lose power, and restart with their disks.
Expected: the refused slot is readable within 30 s, because its reporter has returned, and the decision that implies it is readable.

--control lets the two failed acceptors return too.
"""
import http.client
import json
import subprocess
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, PROJECT_ROOT, report_result
from harness.settings import API_PORT, HTTP_ONLY
from harness.timing import get_slot, poll_until

REPORTER, FAILED_SITES, SYNC_DELAY_MS, REQUEST_KW, RECOVERY_TIMEOUT_S = 0, [5, 6], 700, 50000, 30


def wait_for_implied_refusal():
    """Return the slot of the first `refused` event that follows a `decided` event of the previous slot."""
    connection = http.client.HTTPConnection('127.0.0.1', API_PORT + REPORTER, timeout=10)
    connection.request('GET', '/v1/events?output=true')
    decided_slots = set()
    for line in connection.getresponse():
        event = json.loads(line[5:]) if line.startswith(b'data:') else {'type': ''}
        if event['type'] == 'decided':
            decided_slots.add(event['slot'])
        elif event['type'] == 'refused' and event['slot'] - 1 in decided_slots and event['slot'] == get_slot():
            return event['slot']
    raise ConnectionError('the event stream ended without a refused event')


def list_states(slot):
    return [cluster.http.get_json(i, f'/v1/slots/{slot}').get('state') for i in running_sites]


cluster = Cluster(7, 2, ['--rate-kbit-s', 80, '--delay-ms', 100, '--zones', 7], clients=HTTP_ONLY)
running_sites = cluster.list_others(FAILED_SITES)
for i in cluster.ids:
    cluster.disks.mount_ext4(i)
wrapper_path, delay_path = f'{cluster.directory}/slow_sync', cluster.write_file('sync_ms', '0')
subprocess.run(['gcc', '-pthread', '-o', wrapper_path, PROJECT_ROOT / 'repro/links/slow_sync.c'], check=True)
cluster.start_nodes(cluster.list_others([REPORTER]))
cluster.command_prefix = [wrapper_path, delay_path]
cluster.start_nodes([REPORTER])
cluster.command_prefix = []
cluster.wait_for_output(0, timeout_s=40)
cluster.http.put_confirmed_proposal(1, REQUEST_KW)
cluster.kill_nodes(FAILED_SITES)
time.sleep(6)
cluster.write_file('sync_ms', str(SYNC_DELAY_MS))
time.sleep(1)
refused_slot = wait_for_implied_refusal()
cluster.cut_power(running_sites)
cluster.start_nodes(cluster.ids if IS_CONTROL else running_sites)
cluster.wait_for_output(REQUEST_KW, timeout_s=40)
is_readable = poll_until(lambda: 'refused' in list_states(refused_slot), RECOVERY_TIMEOUT_S, 0.5)
report_result(not is_readable, f'expected state=refused, got {list_states(refused_slot)}; the previous slot has {list_states(refused_slot - 1)}')
