#!/usr/bin/python3
"""`gridpact slots --timeout 10m` exports one hour of history over a link of 256 kbit/s (control: 8,000 kbit/s). Expected: all 14,000 slots.
To get that history quickly, the cluster restarts with all clocks 1 h later, and recovery closes the skipped slots."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import get_slot, wait_until
from harness.wall_clock import attach_wall_clock

SLOT_COUNT, RATE_KBIT_S = 14000, 8000 if IS_CONTROL else 256
cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
cluster.stop_nodes(cluster.ids)
firewall.drop_datagrams(cluster.ids, cluster.ids)
cluster.start_nodes(cluster.ids)
for i in cluster.ids:
    wait_until(lambda: cluster.modbus.read_output(i))
    attach_wall_clock(cluster.processes[i]).set_offset(3600)
firewall.clear_rules()
cluster.wait_for_output(0)
start = time.time()
wait_until(lambda: all(cluster.http.get_json(0, f'/v1/slots/{first_slot + offset}')['state'] != 'pending' for offset in range(100, SLOT_COUNT, 1000)), 60)
print(f'history filled after {time.time() - start:.0f} s')
# Only the API's TCP replies pass through the rate limit.
firewall.limit_api_rate(0, RATE_KBIT_S)
start = time.time()
result = cluster.cli.run_with_address(0, 'slots', '--timeout', '10m', '--format', 'csv', '--from', first_slot,
                                      '--to', first_slot + SLOT_COUNT - 1, check=False, timeout_s=120)
row_count = max(0, len(result.stdout.splitlines()) - 1)
report_result(row_count != SLOT_COUNT, f'expected {SLOT_COUNT} rows, got {row_count} and exit_status={result.exit_status} after {time.time() - start:.0f} s: {result.stderr.strip()}')
