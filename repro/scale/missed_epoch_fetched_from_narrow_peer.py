#!/usr/bin/python3
# Runs alone: 500 processes
"""500 sites in 20 zones with trunks: a quarter on fibre, the others on 64 kbit/s. 30 fibre sites are down during one change of the
loads and caps, and restart in an emergency. Expected: each is live within 2 s (docs/guarantees.md#what-to-expect-under-faults); the
script allows 5 s. --control declares no trunks. Needs about 4 cores."""
import random

from harness import *

SIZE, MAX_FAULTS, LIMIT_S = 500, 30, 5
generator = random.Random(1)
cluster = Cluster(3, 1)
shutil.rmtree(cluster.directory)
os.mkdir(cluster.directory)


def write_inventory():
    """Write an inventory with new random loads and caps, and return its path."""
    path = cluster.directory + '/inventory.csv'
    with open(path, 'w') as inventory:
        print('name,address,zone,link,rate_kbit_s,delay_ms,budget_per_slot,sheddable_kw,proposal_cap_kw', file=inventory)
        for i in range(SIZE):
            link = 'fibre,10000,2,512' if i % 4 == 0 else 'channel,64,9,16'
            print(f'site{i},127.0.0.1:{API_PORT + i},zone{i // 25},{link},{generator.randrange(500, 90000)},{generator.randrange(50000, 900000)}', file=inventory)
    return path


subprocess.run([cluster.binary, 'init', '--dir', cluster.directory, '--inventory', write_inventory(), '--max-faults', str(MAX_FAULTS),
                *([] if IS_CONTROL else ['--trunk-kbit-s', '2000'])], check=True, capture_output=True)
cluster.ids = list(range(SIZE))
committee = json.loads(re.search(r'committee: (\[[^]]*])', open(cluster.directory + '/cluster.yaml').read())[1])
observer, absent = committee[0], generator.sample([i for i in cluster.list_others(committee) if i % 4 == 0], MAX_FAULTS)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.kill_nodes(absent)
time.sleep(2)
status, text = cluster.run_cli(observer, 'config', 'apply', write_inventory(), timeout_s=120)
assert status == 0, f'config apply: status={status} output={text[-500:]}'
assert cluster.put_proposal(observer, 50000)[0] == 200
cluster.wait_for_output(50000)
time.sleep(6)
start, live_after_s = time.time(), {}
cluster.start_nodes(absent)
while len(live_after_s) < len(absent) and time.time() < start + 30:
    for i in absent:
        if i not in live_after_s and cluster.get_json(i, '/healthz').get('live'):
            live_after_s[i] = round(time.time() - start, 1)
    time.sleep(0.1)
delays_s = sorted(live_after_s.get(i, 30) for i in absent)
print(f'live_after_s={delays_s}')
assert delays_s[0] <= 2.5, f'the first site took {delays_s[0]} s, so the host is overloaded'
late_count = sum(delay_s > LIMIT_S for delay_s in delays_s)
report_result(late_count > 0, f'expected all {len(absent)} sites live within {LIMIT_S} s, got late_count={late_count} slowest_s={delays_s[-1]}')
