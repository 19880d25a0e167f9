#!/usr/bin/python3
"""A site has the tokens relay and alice, of which a flag maps alice to the source manual. Expected: alice is refused
until `config apply` declares that source. Then neither ends the other's hold, also after a restart with an empty disk,
and an order adds to their demand. The control does not restart the site."""
import os
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result, require_equal
from harness.settings import ALL_PROTOCOLS

SITE, OBSERVER = 2, 0
cluster = Cluster(3, 1, ['--order-mode', 'add'], clients=ALL_PROTOCOLS)
token_path = f'{cluster.directory}/api.token'
with open(os.open(token_path, os.O_WRONLY | os.O_CREAT, 0o600), 'w') as token_file:
    token_file.write('relay propose relay-0123456789abcdef\nalice admin alice-0123456789abcdef\n')
FLAGS = ['--api-token-file', token_path, '--http-source', 'manual=alice']


def send_proposal(name: str, kilowatts: int) -> tuple[int, str]:
    status, reply = cluster.http.send_request(SITE, 'PUT', '/v1/proposal', {'setpoint_kw': kilowatts, 'slot_count': 10000},
                                         headers={'Authorization': f'Bearer {name}-0123456789abcdef'})
    return status, reply.get('error', '')


cluster.start_nodes(cluster.list_others([SITE]))
cluster.start_nodes([SITE], flags=FLAGS)
cluster.wait_for_output(0)
status, error = send_proposal('alice', 5000)
require_equal('reply for an undeclared source', (status, 'does not declare source="manual"' in error), (409, True))
cluster.http.apply_edit(OBSERVER, lambda text: text.replace(f'{{id: {SITE},', f'{{id: {SITE}, sources: [http, manual],'))
require_equal('statuses', [send_proposal('alice', 5000)[0], send_proposal('relay', 2000)[0]], [200, 200])
require_equal('exception for an undeclared source', cluster.modbus.write_proposal(SITE, 0), 3)
cluster.wait_for_output(5000)
if not IS_CONTROL:
    cluster.kill_nodes([SITE])
    cluster.disks.erase_data([SITE])
    cluster.start_nodes([SITE], flags=FLAGS)
    cluster.wait_for_output(5000)
require_equal('reply to the lower value', send_proposal('relay', 1000), (200, ''))
time.sleep(3)
require_equal('output after the lower value', cluster.modbus.read_output(OBSERVER).kilowatts, 5000)
require_equal('status of the last source', send_proposal('alice', 0)[0], 200)
cluster.wait_for_output(1000)
require_equal('exit status of the order', cluster.cli.run_with_address(OBSERVER, 'order', 300, check=False).exit_status, 0)
kilowatts = cluster.modbus.read_output(OBSERVER).kilowatts
report_result(kilowatts != 1300, f'output with the order: expected 1300 kW, got {kilowatts}')
