#!/usr/bin/python3
# Runs alone: 500 processes
"""500 sites in 20 zones with trunks: a quarter on fibre, the others on 64 kbit/s. 30 fibre sites are down during one change of the
loads and caps, and restart in an emergency. Expected: each is live within 2 s (docs/guarantees.md#what-to-expect-under-faults); the
script allows 5 s. --control declares no trunks. Needs about 4 cores."""
import random
import tempfile
import time

from harness.scenarios.scale import create_large_cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT

SIZE, MAX_FAULTS, LIMIT_S = 500, 30, 5
generator = random.Random(1)
inventory_file = tempfile.NamedTemporaryFile(suffix='.csv')


def write_inventory():
    """Write an inventory with new random loads and caps, and return its path."""
    with open(inventory_file.name, 'w') as inventory:
        print('name,address,zone,link,rate_kbit_s,delay_ms,budget_per_slot,sheddable_kw,proposal_cap_kw', file=inventory)
        for i in range(SIZE):
            link = 'fibre,10000,2,512' if i % 4 == 0 else 'channel,64,9,16'
            print(f'site{i},127.0.0.1:{API_PORT + i},zone{i // 25},{link},{generator.randrange(500, 90000)},{generator.randrange(50000, 900000)}', file=inventory)
    return inventory_file.name


cluster = create_large_cluster(SIZE, MAX_FAULTS, ['--inventory', write_inventory(), *([] if IS_CONTROL else ['--trunk-kbit-s', '2000'])])
observer, absent = cluster.committee[0], generator.sample([i for i in cluster.list_others(cluster.committee) if i % 4 == 0], MAX_FAULTS)
cluster.start_and_wait_for_output(0)
cluster.kill_nodes(absent)
time.sleep(2)
cluster.cli.run_with_address(observer, 'config', 'apply', write_inventory(), timeout_s=120)
assert cluster.http.put_proposal(observer, 50000).status == 200
cluster.wait_for_output(50000)
time.sleep(6)
start, live_after_s = time.time(), {}
cluster.start_nodes(absent)
while len(live_after_s) < len(absent) and time.time() < start + 30:
    for i in absent:
        if i not in live_after_s and cluster.http.get_json(i, '/healthz').get('live'):
            live_after_s[i] = round(time.time() - start, 1)
    time.sleep(0.1)
delays_s = sorted(live_after_s.get(i, 30) for i in absent)
print(f'live_after_s={delays_s}')
assert delays_s[0] <= 2.5, f'the first site took {delays_s[0]} s, so the host is overloaded'
late_count = sum(delay_s > LIMIT_S for delay_s in delays_s)
report_result(late_count > 0, f'expected all {len(absent)} sites live within {LIMIT_S} s, got late_count={late_count} slowest_s={delays_s[-1]}')
