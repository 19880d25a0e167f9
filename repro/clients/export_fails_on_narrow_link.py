#!/usr/bin/python3
"""`gridpact slots --timeout 10m` exports one hour of history over a link of 256 kbit/s (control: 8,000 kbit/s). Expected: all 14,000 slots.
To get that history quickly, the cluster restarts with all clocks 1 h later, and recovery closes the skipped slots."""
from harness import *
from wall_clock import WallClock

SLOT_COUNT, RATE_KBIT_S = 14000, 8000 if IS_CONTROL else 256
cluster = Cluster(3, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
first_slot = get_slot()
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
cluster.drop_datagrams(cluster.ids, cluster.ids)
cluster.start_nodes(cluster.ids)
for i in cluster.ids:
    wait_until(lambda: cluster.read_output(i))
    WallClock(cluster.processes[i]).set_offset(3600)
cluster.clear_rules()
cluster.wait_for_output(0)
start = time.time()
wait_until(lambda: all(cluster.get_json(0, f'/v1/slots/{first_slot + offset}')['state'] != 'pending' for offset in range(100, SLOT_COUNT, 1000)), 60)
print(f'history filled after {time.time() - start:.0f} s')
# Only the API's TCP replies pass through the rate limit.
for command in ('ip link set lo mtu 1500', 'tc qdisc add dev lo root handle 1: htb',
                f'tc class add dev lo parent 1: classid 1:1 htb rate {RATE_KBIT_S}kbit'):
    subprocess.run(command.split(), check=True)
run_nft(f'add chain inet probe output {{ type filter hook output priority 0; }}; add rule inet probe output tcp sport {API_PORT} meta priority set 1:1')
start = time.time()
result = subprocess.run([cluster.binary, 'slots', '--address', f'127.0.0.1:{API_PORT}', '--timeout', '10m', '--format', 'csv',
                         '--from', str(first_slot), '--to', str(first_slot + SLOT_COUNT - 1)], capture_output=True, text=True, timeout=120)
row_count = max(0, len(result.stdout.splitlines()) - 1)
report_result(row_count != SLOT_COUNT, f'expected {SLOT_COUNT} rows, got {row_count} and exit_status={result.returncode} after {time.time() - start:.0f} s: {result.stderr.strip()}')
