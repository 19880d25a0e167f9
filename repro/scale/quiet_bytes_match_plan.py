#!/usr/bin/python3
# Expected failure: N585 (intermittent)
# Runs alone: late processes cause repairs, which add bytes
"""The quiet day of `gridpact plan` runs on emulated links, of which seven in eight are metered LTE. The Modbus master of
every site rewrites each second: 0 kW, or at a tenth of the sites a stage that changes once a minute.

Expected: for each class of links, the kernel's byte count is within 5% of the plan. --size and --duration_s set the run.
--control declares the same links, but emulates neither their delay nor their loss.
"""
import csv
import json
import re
import statistics
import tempfile
import time

from harness import firewall
from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.modbus import CONFIRMED, write_on_connection
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import API_PORT
from harness.timing import join_threads, start_thread

SIZE, DURATION_S = get_option('size', 80), get_option('duration_s', 60)
WARM_UP_S, STAGE_DURATION_S, SLOTS_PER_SECOND, TOLERANCE = 15, 60, 4, 0.05
STAGES_KW = [250000, 500000, 750000, 1000000, 750000, 500000]
FIBRE_IDS = set(range(0, SIZE, 8))
METERED_IDS = set(range(SIZE)) - FIBRE_IDS
FIBRE = dict(rate_kbit_s=10000, delay_ms=4, jitter_ms=1, loss_percent=0, budget_per_slot=512)
METERED = dict(rate_kbit_s=2000, delay_ms=25, jitter_ms=1, loss_percent=0.5, budget_per_slot=32)


def create_cluster() -> Cluster:
    rows = [dict(name=f'site{i}', address=f'127.0.0.1:{API_PORT + i}', zone=f'zone{i * 4 // SIZE}',
                 metered='no' if i in FIBRE_IDS else 'yes', **FIBRE if i in FIBRE_IDS else METERED) for i in range(SIZE)]
    with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
        writer = csv.DictWriter(inventory, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)
        inventory.flush()
        return Cluster(size=SIZE, max_faults=2, init_flags=['--inventory', inventory.name])


def rewrite_each_second(i: int) -> None:
    with cluster.modbus.open_connection(i) as connection:
        for second in range(WARM_UP_S + DURATION_S + 1):
            time.sleep(max(0, start_time + second + i / SIZE - time.time()))
            kilowatts = STAGES_KW[second // STAGE_DURATION_S % len(STAGES_KW)] if i < SIZE // 10 else 0
            write_time = time.time()
            is_confirmed = write_on_connection(connection, kilowatts) == CONFIRMED
            if is_confirmed and kilowatts and second % STAGE_DURATION_S:
                rewrite_latencies_ms.append((time.time() - write_time) * 1000)


def read_counted_bytes() -> list[int]:
    """Return the sent plus the received bytes of the fibre links and of the metered ones, with IP and UDP headers."""
    counts = list(map(int, re.findall(r'bytes (\d+)', firewall.run_nft(f'list chain {firewall.TABLE} input'))))
    return [counts[0] + counts[1], counts[2] + counts[3]]


impairment = dict(delay_ms=METERED['delay_ms'], loss=METERED['loss_percent'] / 100)
if not IS_CONTROL:
    Network().set_rules([LinkRule(FIBRE_IDS, FIBRE_IDS, FIBRE['delay_ms']), LinkRule(METERED_IDS, None, **impairment),
                         LinkRule(FIBRE_IDS, METERED_IDS, **impairment)])
cluster = create_cluster()
plan = json.loads(cluster.cli.run_command('plan', '--config', cluster.config_path, '--json', timeout_s=300).stdout)
planned = {entry['controllers']: entry['roles'][-1]['bytes_per_slot'] for entry in plan['quiet']['link_classes']}
cluster.start_and_wait_for_output(0)

rewrite_latencies_ms: list[float] = []
start_time = time.time()
masters = [start_thread(rewrite_each_second, i) for i in cluster.ids]
time.sleep(WARM_UP_S)
firewall.create_table()
firewall.add_rules(*(f'udp {port} {firewall.format_ports(ids)} counter'
                     for ids in (FIBRE_IDS, METERED_IDS) for port in ('sport', 'dport')))
time.sleep(DURATION_S)
counted_bytes = read_counted_bytes()
join_threads(masters)
cluster.wait_for_output(STAGES_KW[(WARM_UP_S + DURATION_S) // STAGE_DURATION_S % len(STAGES_KW)])

print(f'positive rewrites: mean {statistics.mean(rewrite_latencies_ms):.1f} ms, max {max(rewrite_latencies_ms):.1f} ms')
results = [(name, count / len(ids) / DURATION_S / SLOTS_PER_SECOND, planned[len(ids)])
           for name, ids, count in zip(('fibre', 'metered'), (FIBRE_IDS, METERED_IDS), counted_bytes)]
report_result(any(abs(actual / expected - 1) > TOLERANCE for _, actual, expected in results),
              '; '.join(f'{name}: {actual:.1f} bytes per slot, planned {expected:.1f}' for name, actual, expected in results))
