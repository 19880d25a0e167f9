#!/usr/bin/python3
"""A release goes through a controller whose inbound link fails for 2 s.
Expected (docs/api.md): the reply and the audit log name the slot that decided the release. --control omits the link fault."""
import threading
import time

from harness import firewall
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, sleep_until_offset

cluster = Cluster(12, 2)
observer, origin = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
time.sleep(2)
require_success(cluster.http.put_proposal(observer, 60000))
cluster.wait_for_output(60000)
time.sleep(1)
first_slot = sleep_until_offset(120)
if not IS_CONTROL:
    firewall.drop_datagrams(cluster.list_others([origin]), [origin])
threading.Timer(2, firewall.clear_rules).start()
code, reply = cluster.http.send_request(origin, 'POST', '/v1/release')
time.sleep(2.5)
slots = cluster.http.list_slots(observer, first_slot, get_slot())
deciding_slot = next(row['slot'] for row in slots if row.get('output_kw') == 0)
logged = [entry['slot'] - deciding_slot for entry in cluster.http.get_json(origin, '/v1/audit?commands=true')['entries'] if entry['outcome'] == 'decided']
errors = logged + ([reply['slot'] - deciding_slot] if code == 200 else [])
report_result(any(errors), f'status={code}; slots in the audit log and the reply minus the deciding slot: {errors} (expected 0)')
