"""The restoration of file backups at most sites, after an order."""
import signal
import time
from collections.abc import Callable
from typing import NoReturn

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

RESTORED_IDS, CURRENT_ID = [0, 1, 2, 3], 4


def report_order_after_restore(restore_backups: Callable[[Cluster], None]) -> NoReturn:
    """Back up RESTORED_IDS, order 80,000 kW, kill all, and call restore_backups. CURRENT_ID starts 4 s after the others.

    Report a bug if an output is valid with another value, or if the order is lost. The control restores to new files.
    """
    cluster = Cluster(5, 1)
    cluster.start_and_wait_for_output(0)
    time.sleep(1)
    cluster.signal_nodes(RESTORED_IDS, signal.SIGSTOP)
    cluster.disks.back_up_data(RESTORED_IDS)
    cluster.signal_nodes(RESTORED_IDS, signal.SIGCONT)
    time.sleep(1)
    cluster.wait_for_output(0)
    cluster.cli.run_with_address(CURRENT_ID, 'order', 80000)
    cluster.wait_for_output(80000)
    time.sleep(1)
    cluster.kill_nodes()
    if IS_CONTROL:
        cluster.disks.restore_data(RESTORED_IDS)
    else:
        restore_backups(cluster)
    cluster.start_nodes(RESTORED_IDS)
    changes = cluster.modbus.trace_output(RESTORED_IDS[0], 4)
    cluster.start_nodes([CURRENT_ID])
    cluster.wait_for_output()
    time.sleep(3)
    outputs_kw = [cluster.http.get_output_kw(i) for i in cluster.ids]
    has_reverted = any(output and output.is_valid and output.kilowatts != 80000 for _, output in changes)
    report_result(has_reverted or set(outputs_kw) != {80000}, f'expected 80000 kW, got outputs_kw={outputs_kw}; before the start of '
                  f'controller={CURRENT_ID}, (elapsed_ms, (output_kw, valid, armed, has_output))={changes}')
