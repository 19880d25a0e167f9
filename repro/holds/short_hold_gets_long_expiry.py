#!/usr/bin/python3
"""Two HTTP sources of one site hold 1,000 kW for 24 h and 90,000 kW for 10 s. The site crashes.
Expected (docs/policy.md#holds): the output is 1,000 kW once the short hold has expired. --control writes the 1,000 kW over Modbus."""
import os
import tempfile
import time

from harness.cluster_file import set_sources
from harness.scenarios.holds import report_output, start_policy_cluster
from harness.script import IS_CONTROL

os.umask(0o077)
token_file = tempfile.NamedTemporaryFile('w')
token_file.write(f'a propose {"a" * 16}\nb propose {"b" * 16}\n')
token_file.flush()
cluster = start_policy_cluster(node_flags=['--http-source', 'http=a', '--http-source', 'second=b'], edit_text=lambda text: set_sources(
    text.replace('token_file: ""', f'token_file: {token_file.name}'), 6, '[http, modbus, second]'))
cluster.http.default_headers = {'Authorization': 'Bearer ' + 'a' * 16}
cluster.modbus.write_confirmed_proposal(6, 1000, timeout_s=20) if IS_CONTROL else cluster.http.put_confirmed_proposal(6, 1000, 345600)
assert cluster.http.send_request(6, 'PUT', '/v1/proposal', {'setpoint_kw': 90000, 'slot_count': 40}, headers={'Authorization': 'Bearer ' + 'b' * 16}).status == 200
time.sleep(4)
cluster.kill_nodes([6])
time.sleep(20)
report_output(cluster, 0, 1000)
