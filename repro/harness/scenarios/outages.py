"""Requests and changes while more than max_excluded sites are down, so that the cluster is disarmed."""
import time
from collections.abc import Iterable
from typing import NoReturn

from harness.cluster import Cluster
from harness.modbus import Trace
from harness.script import report_result
from harness.timing import wait_until


def disarm_cluster(cluster: Cluster, absent_ids: Iterable[int], observer: int, delay_s: float = 3) -> None:
    """Kill absent_ids. observer must be disarmed after delay_s."""
    cluster.kill_nodes(absent_ids)
    time.sleep(delay_s)
    output = cluster.modbus.read_output(observer)
    assert output and not output.is_armed, f'output={output}, expected a disarmed controller'


def end_request_while_disarmed(cluster: Cluster, i: int) -> None:
    """Propose 0 kW. Its confirmation needs a census, which a disarmed cluster lacks, so the status can be 504."""
    wait_until(lambda: cluster.http.put_proposal(i, 0).status in (200, 504))


def trace_rearming(cluster: Cluster, absent_ids: Iterable[int], observer: int, duration_s: float) -> Trace:
    """Start absent_ids, and trace the output of observer, which must be valid after duration_s."""
    cluster.start_nodes(absent_ids)
    changes = cluster.modbus.trace_output(observer, duration_s)
    last_output = changes[-1][1]
    assert last_output and last_output.is_valid, f'changes={changes}, expected a valid output at the end'
    return changes


def report_load_shed_after_outage(cluster: Cluster, absent_ids: Iterable[int], observer: int,
                                  duration_s: float) -> NoReturn:
    """Start absent_ids. Report a bug if the output of observer rises from 0 kW within duration_s."""
    first_output = cluster.modbus.read_output(observer)
    assert first_output and first_output.kilowatts == 0, f'output={first_output} during the outage, expected 0 kW'
    changes = trace_rearming(cluster, absent_ids, observer, duration_s)
    report_result(any(output and output.kilowatts for _, output in changes),
                  f'(elapsed_ms, (output_kw, valid, armed, has_output))={changes}, expected 0 kW throughout')
