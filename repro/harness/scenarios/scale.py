"""Clusters of hundreds of processes."""
import collections
import dataclasses
import os
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.modbus import CONFIRMED, OUTCOME_UNKNOWN, ModbusOutput
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, MODBUS_OUTPUTS

PILOT_SIZE, FINAL_SIZE = 7, 500
START_BATCH_SIZE, MAX_WRITER_COUNT = 25, 500


def create_large_cluster(size: int, max_faults: int, init_flags: Sequence[object] = ()) -> Cluster:
    """Return a cluster whose processes use one core each, and whose outputs may take 60 s."""
    os.environ['GOMAXPROCS'] = '1'
    return Cluster(size, max_faults, init_flags, clients=dataclasses.replace(MODBUS_OUTPUTS, wait_timeout_s=60))


def start_in_batches(cluster: Cluster, ids: Sequence[int], interval_s: float) -> None:
    for index in range(0, len(ids), START_BATCH_SIZE):
        cluster.start_nodes(ids[index:index + START_BATCH_SIZE])
        time.sleep(interval_s)


def start_grown_cluster() -> Cluster:
    """Return FINAL_SIZE running controllers. `config apply` has added all but PILOT_SIZE, except in the control."""
    cluster = create_large_cluster(FINAL_SIZE if IS_CONTROL else PILOT_SIZE, 2)
    if not IS_CONTROL:
        cluster.start_and_wait_for_output(0)
        entries = ''.join(f"  - {{id: {i}, name: controller-{i}, address: '127.0.0.1:{API_PORT + i}', zone: zone-0}}\n"
                          for i in range(PILOT_SIZE, FINAL_SIZE))
        result = cluster.cli.apply_edit(0, lambda text: text + entries, check=False)
        if result.exit_status == 1:
            report_result(False, f'expected a refusal or a safe change, got a refusal: {result.text.splitlines()[-1]}')
        assert result.exit_status == 0, f'config apply: exit_status={result.exit_status}, expected 0 or 1'
        cluster.write_file('cluster.yaml', cluster.cli.show_configuration(0))
        cluster.ids = list(range(FINAL_SIZE))
    start_in_batches(cluster, cluster.list_others(cluster.processes), 0.4)
    cluster.wait_for_output(0)
    time.sleep(10)
    return cluster


def write_concurrently(cluster: Cluster, ids: Iterable[int], kilowatts: int) -> None:
    """Write over Modbus at each of ids. Each write must be confirmed within 3 s of repetitions."""
    def repeat_write(i: int) -> int:
        deadline = time.time() + 3
        while (result := cluster.modbus.write_proposal(i, kilowatts)) == OUTCOME_UNKNOWN and time.time() < deadline:
            pass
        return result

    with ThreadPoolExecutor(MAX_WRITER_COUNT) as pool:
        results = collections.Counter(pool.map(repeat_write, ids))
    assert set(results) == {CONFIRMED}, f'Modbus results={results}, expected only {CONFIRMED}'


def count_outputs(cluster: Cluster) -> dict[ModbusOutput | None, int]:
    return dict(collections.Counter(map(cluster.modbus.read_output, list(cluster.processes))))
