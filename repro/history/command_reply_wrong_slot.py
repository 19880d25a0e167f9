#!/usr/bin/python3
"""A release goes through a controller whose inbound link fails for 2 s.
Expected (docs/api.md): the reply and the audit log name the slot that decided the release. --control omits the link fault."""
from harness import *

cluster = Cluster(12, 2)
observer, origin = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
require_success(cluster.put_proposal(observer, 60000))
cluster.wait_for_output(60000)
time.sleep(1)
first_slot = sleep_until_offset(120)
if not IS_CONTROL:
    cluster.drop_datagrams(cluster.list_others([origin]), [origin])
threading.Timer(2, cluster.clear_rules).start()
code, reply = cluster.send_request(origin, 'POST', '/v1/release')
time.sleep(2.5)
slots = cluster.get_json(observer, f'/v1/slots?from={first_slot}&to={get_slot()}')['slots']
deciding_slot = next(row['slot'] for row in slots if row.get('output_kw') == 0)
logged = [entry['slot'] - deciding_slot for entry in cluster.get_json(origin, '/v1/audit?commands=true')['entries'] if entry['outcome'] == 'decided']
errors = logged + ([reply['slot'] - deciding_slot] if code == 200 else [])
report_result(any(errors), f'status={code}; slots in the audit log and the reply minus the deciding slot: {errors} (expected 0)')
