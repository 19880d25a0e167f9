#!/usr/bin/python3
"""Two HTTP sources of one site hold 1,000 kW for 24 h and 90,000 kW for 10 s. The site crashes.
Expected (docs/policy.md#holds): the output is 1,000 kW once the short hold has expired. --control writes the 1,000 kW over Modbus."""
from hold_cluster import *

os.umask(0o077)
token_file = tempfile.NamedTemporaryFile('w')
token_file.write(f'a propose {"a" * 16}\nb propose {"b" * 16}\n')
token_file.flush()
cluster = HoldCluster(node_flags=['--http-source', 'http=a', '--http-source', 'second=b'], edit_text=lambda text: set_sources(
    text.replace('token_file: ""', f'token_file: {token_file.name}'), 6, '[http, modbus, second]'))


def send_request(i, method, path, body=None, token_name='a'):
    connection = http.client.HTTPConnection('127.0.0.1', API_PORT + i, timeout=8)
    connection.request(method, path, body and json.dumps(body), {'Authorization': 'Bearer ' + token_name * 16})
    reply = connection.getresponse()
    return reply.status, json.load(reply)


cluster.send_request = send_request
cluster.write_modbus(6, 1000) if IS_CONTROL else wait_until(lambda: cluster.put_proposal(6, 1000, 345600)[0] == 200)
assert send_request(6, 'PUT', '/v1/proposal', {'setpoint_kw': 90000, 'slot_count': 40}, 'b')[0] == 200
time.sleep(4)
cluster.kill_nodes([6])
time.sleep(20)
cluster.report_output(1000)
