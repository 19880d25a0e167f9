"""An emergency in which 95% of the sites request load shedding at once, all controllers restart, and 3% are down."""
import random
import time
from typing import NoReturn

from harness.cluster import Cluster
from harness.scenarios.scale import count_outputs, create_large_cluster, start_in_batches, write_concurrently
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

REQUEST_KW, START_INTERVAL_S = 60000, 0.2


def require_shed_load(cluster: Cluster, phase: str, duration_s: float) -> None:
    """Read all outputs for duration_s, and then until all are valid. Report a bug if any differs from REQUEST_KW."""
    deadline = time.monotonic() + duration_s

    def check_outputs() -> bool:
        counts = count_outputs(cluster)
        if any(output and output.has_output and output.kilowatts != REQUEST_KW for output in counts):
            report_result(True, f'{phase}: expected only {REQUEST_KW} kW, got counts by output={counts}')
        return time.monotonic() >= deadline and all(output and output.is_valid for output in counts)

    wait_until(check_outputs, duration_s + 60)


def check_emergency(is_outage_first: bool) -> NoReturn:
    """If is_outage_first, the dead sites crash before the requests. Otherwise they stay down at the restart."""
    size = get_option('size', 1000)
    max_faults, generator = size * 3 // 100, random.Random(1)
    cluster = create_large_cluster(size, max_faults, ['--zones', '20'])
    requesting_sites = generator.sample(cluster.ids, size * 95 // 100)
    dead_sites = generator.sample(cluster.ids, 0 if IS_CONTROL else max_faults)
    running_sites = cluster.list_others(dead_sites)
    start_in_batches(cluster, cluster.ids, START_INTERVAL_S)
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
    write_concurrently(cluster, requesting_sites, REQUEST_KW)
    record_duration('requests_until_all_protected', start)
    cluster.wait_for_output(REQUEST_KW)
    record_duration('requests_until_all_shed', start)

    cluster.kill_nodes()
    start_in_batches(cluster, running_sites, START_INTERVAL_S)
    start = time.monotonic()
    require_shed_load(cluster, 'during the restart', 0)
    record_duration('last_start_until_all_valid', start)
    require_shed_load(cluster, 'after the restart', 10)

    write_concurrently(cluster, [i for i in running_sites if i != last_holder], 0)
    require_shed_load(cluster, f'before site {last_holder} wrote 0 kW', 3)
    start = time.monotonic()
    write_concurrently(cluster, [last_holder], 0)
    if dead_holders:
        require_shed_load(cluster, 'before release --absent', 3)
        named_sites = {bound['site']['id'] for bound in cluster.http.get_status(last_holder)['bounds']}
        if not dead_holders <= named_sites:
            report_result(True, f'expected bounds to name sites {sorted(dead_holders)}, got {sorted(named_sites)}')
        start = time.monotonic()
        result = cluster.cli.run_with_address(last_holder, 'release', '--absent', check=False)
        if result.exit_status != 0:
            report_result(True, f'release --absent: expected exit_status=0, got {result.exit_status}: {result.text}')
    try:
        cluster.wait_for_output(0)
    except TimeoutError:
        cluster.http.print_statuses([last_holder])
        report_result(True, f'expected 0 kW within 60 s, got {count_outputs(cluster)}')
    record_duration(('release' if dead_holders else 'last_write') + '_until_all_restored', start)
    report_result(False, f'{len(requesting_sites)} requests, {len(dead_sites)} sites down, durations_s={durations_s}')
