"""An upgrade of 16 controllers while an order, a block and 12 holds on 6 levels are in force."""
import threading
import time
from collections.abc import Callable, Iterator
from typing import NoReturn

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, join_threads, poll_until, start_thread, wait_until

ORDER_KW, BLOCKED_SITE, IDLE_SITE, OBSERVER = 90000, 15, 12, 13
LEVELS_KW = [10000 * (index + 1) for index in range(6)]
FIRST_EXACT_INDEX = 2
# A description, the actual value and the expected value.
Comparison = tuple[str, object, object]


def list_outcomes(cluster: Cluster, i: int, slot_range: tuple[int, int]) -> list[tuple[object, ...]]:
    rows = cluster.http.list_slots(i, *slot_range)
    return [(row['slot'], row['state'], row.get('setpoint_kw'), row.get('output_kw')) for row in rows]


def write_hold(cluster: Cluster, site: int, kilowatts: int) -> None:
    cluster.modbus.write_confirmed_proposal(site, kilowatts, timeout_s=20)


def get_observed_kw(cluster: Cluster) -> int:
    output = cluster.http.get_output(OBSERVER)
    assert output and output.kilowatts is not None, f'controller={OBSERVER} has no output'
    return output.kilowatts


def create_demand(cluster: Cluster) -> None:
    # At b1f4541, only a proposal that was the setpoint leaves a hold. So the first six expire before the others.
    for first_site in (0, len(LEVELS_KW)):
        for index, level_kw in enumerate(LEVELS_KW):
            write_hold(cluster, first_site + index, level_kw)
            wait_until(
                lambda: cluster.http.get_json(OBSERVER, f'/v1/slots/{get_slot() - 1}')['setpoint_kw'] == level_kw)
        time.sleep(5.5)
    cluster.cli.run_with_address(OBSERVER, 'block', BLOCKED_SITE)
    cluster.cli.run_with_address(OBSERVER, 'order', ORDER_KW, '--slot-count', 100000)
    cluster.wait_for_output(ORDER_KW)


def upgrade_under_load(cluster: Cluster, restart_nodes: Callable[[Cluster], None]) -> set[int | None]:
    """Upgrade while a master writes a low value, and return every output that a controller has shown."""
    outputs_kw: set[int | None] = set()
    is_done = threading.Event()

    def read_outputs() -> None:
        while not is_done.wait(0.05):
            outputs_kw.update(output.kilowatts for output in map(cluster.http.get_output, cluster.ids) if output)

    def write_low_value() -> None:
        while not is_done.wait(0.5):
            cluster.modbus.write_proposal(IDLE_SITE, 5000)

    threads = [start_thread(read_outputs), start_thread(write_low_value)]
    cluster.binary = BINARY
    restart_nodes(cluster)
    cluster.wait_for_output(ORDER_KW)
    time.sleep(3)
    is_done.set()
    join_threads(threads)
    return outputs_kw


def end_demand(cluster: Cluster) -> Iterator[Comparison]:
    """End the order and then each hold from the highest on, and compare the output after each step."""
    write_hold(cluster, IDLE_SITE, 0)
    cluster.cli.run_with_address(OBSERVER, 'order', 0, '--slot-count', 1)
    # No source has written since the upgrade, so only the converted state keeps the holds.
    holds = {site: LEVELS_KW[site % len(LEVELS_KW)] for site in range(2 * len(LEVELS_KW))}
    time.sleep(1.5)
    yield 'output after the order', get_observed_kw(cluster), LEVELS_KW[-1]
    for index in reversed(range(len(LEVELS_KW))):
        if index == FIRST_EXACT_INDEX:
            for site, kilowatts in holds.items():
                write_hold(cluster, site, kilowatts)
            cluster.cli.run_with_address(OBSERVER, 'release', '--absent')
        # Until `release --absent`, an inherited bound may keep more load shed.
        is_exact = index <= FIRST_EXACT_INDEX
        # On every second level, the later hold is the one that remains.
        for site in [index, index + len(LEVELS_KW)][::1 if index % 2 else -1]:
            write_hold(cluster, site, 0)
            del holds[site]
            expected_kw = max(holds.values(), default=0)
            time.sleep(1.5)
            if is_exact:
                poll_until(lambda: cluster.has_output(expected_kw), 5)
            actual_kw = get_observed_kw(cluster) if is_exact else min(get_observed_kw(cluster), expected_kw)
            yield f'output after site {site} wrote 0', actual_kw, expected_kw


def check_upgrade(restart_nodes: Callable[[Cluster], None]) -> NoReturn:
    """Upgrade a running cluster of OLD_BINARY with restart_nodes, and report what it has lost."""
    cluster = Cluster(16, 3, ['--zones', 16], BINARY if IS_CONTROL else OLD_BINARY, HTTP_OUTPUTS)
    cluster.start_and_wait_for_output(0)
    first_slot = get_slot()
    create_demand(cluster)
    slot_range, order = (first_slot, get_slot()), cluster.http.get_status(OBSERVER)['order']
    wait_until(lambda: all(row[1] != 'pending' for row in list_outcomes(cluster, OBSERVER, slot_range)))
    history = list_outcomes(cluster, OBSERVER, slot_range)
    outputs_kw = upgrade_under_load(cluster, restart_nodes)
    status = cluster.http.get_status(OBSERVER)
    comparisons: list[Comparison] = [
        ('outputs', outputs_kw, {ORDER_KW}),
        ('blocked', [site['id'] for site in status['blocked']], [BLOCKED_SITE]),
        *((f'order.{key}', status['order'][key], order[key]) for key in ('setpoint_kw', 'last_slot')),
        ('sites with another history', [i for i in cluster.ids if list_outcomes(cluster, i, slot_range) != history], []),
        *end_demand(cluster),
    ]
    errors = [f'{name}: {actual}, expected {expected}' for name, actual, expected in comparisons if actual != expected]
    report_result(errors, '; '.join(errors) or f'the output, order, block, 12 holds and {len(history)} slots are kept')
