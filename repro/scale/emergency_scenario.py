"""An emergency in which 95% of the sites request load shedding at once, all controllers restart, and 3% are down."""
import random

from grown_cluster import *

REQUEST_KW = 60000


def start_in_batches(cluster: Cluster, ids: list[int]) -> None:
    for index in range(0, len(ids), START_BATCH_SIZE):
        cluster.start_nodes(ids[index:index + START_BATCH_SIZE])
        time.sleep(0.2)


def require_shed_load(cluster: Cluster, phase: str, duration_s: float) -> None:
    """Read all outputs for duration_s, and then until all are valid. Report a bug if any differs from REQUEST_KW."""
    deadline = time.monotonic() + duration_s

    def check_outputs() -> bool:
        counts = cluster.count_outputs()
        if any(output and output[3] and output[0] != REQUEST_KW for output in counts):
            report_result(True, f'{phase}: expected only {REQUEST_KW} kW, got (output_kw, valid, armed, has_output) counts={counts}')
        return time.monotonic() >= deadline and all(output and output[1] for output in counts)

    wait_until(check_outputs, duration_s + 60)


def check_emergency(is_outage_first: bool) -> None:
    """If is_outage_first, the dead sites crash before the requests. Otherwise they do not return from the restart."""
    size = next((int(text.split('=')[1]) for text in sys.argv if text.startswith('--size=')), 1000)
    max_faults, generator = size * 3 // 100, random.Random(1)
    cluster = Cluster(size, max_faults, ['--zones', '20'])
    requesting_sites = generator.sample(cluster.ids, size * 95 // 100)
    dead_sites = generator.sample(cluster.ids, 0 if IS_CONTROL else max_faults)
    running_sites = cluster.list_others(dead_sites)
    start_in_batches(cluster, cluster.ids)
    cluster.wait_for_output(0)
    if is_outage_first:
        requesting_sites = generator.sample(running_sites, len(requesting_sites))
        cluster.kill_nodes(dead_sites)
        time.sleep(3)
        cluster.wait_for_output(0)
    dead_holders = set(requesting_sites) & set(dead_sites)
    last_holder = min(set(requesting_sites) - dead_holders)
    durations_s: dict[str, float] = {}

    def record_duration(name: str, start: float) -> None:
        durations_s[name] = round(time.monotonic() - start, 2)
        print(f'{name}_s={durations_s[name]}')

    start = time.monotonic()
    write_proposals(cluster, requesting_sites, REQUEST_KW)
    record_duration('requests_until_all_protected', start)
    cluster.wait_for_output(REQUEST_KW)
    record_duration('requests_until_all_shed', start)

    cluster.kill_nodes(list(cluster.processes))
    start_in_batches(cluster, running_sites)
    start = time.monotonic()
    require_shed_load(cluster, 'during the restart', 0)
    record_duration('last_start_until_all_valid', start)
    require_shed_load(cluster, 'after the restart', 10)

    write_proposals(cluster, [i for i in running_sites if i != last_holder], 0)
    require_shed_load(cluster, f'before site {last_holder} wrote 0 kW', 3)
    start = time.monotonic()
    write_proposals(cluster, [last_holder], 0)
    if dead_holders:
        require_shed_load(cluster, 'before release --absent', 3)
        named_sites = {bound['site']['id'] for bound in cluster.get_json(last_holder, '/v1/status')['bounds']}
        if not dead_holders <= named_sites:
            report_result(True, f'expected bounds to name sites {sorted(dead_holders)}, got {sorted(named_sites)}')
        start = time.monotonic()
        exit_status, text = cluster.run_cli(last_holder, 'release', '--absent')
        if exit_status != 0:
            report_result(True, f'release --absent: expected exit_status=0, got {exit_status}: {text}')
    try:
        cluster.wait_for_output(0)
    except TimeoutError:
        report_result(True, f'expected 0 kW within 60 s, got {cluster.count_outputs()} and {cluster.get_summary(last_holder)}')
    record_duration(('release' if dead_holders else 'last_write') + '_until_all_restored', start)
    report_result(False, f'{len(requesting_sites)} requests, {len(dead_sites)} sites down, durations_s={durations_s}')
