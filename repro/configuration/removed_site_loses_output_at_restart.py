#!/usr/bin/python3
"""With restore_only_on_release, a site stops during an order. It misses one change, and is removed by a second one.
It starts, learns of its removal, and restarts. The order is then released.

Expected (OU8): its equipment reads an output of 0 kW within 15 s. --control omits the first change.
--disk=copied or --disk=empty replaces its directory before that restart, instead of the first change.
"""
import sys
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries, set_key
from harness.lost_epoch import apply_change
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

SIZE, REMOVED_ID, ORDER_KW = 8, 7, 80000
cluster = Cluster(SIZE, 1, ['--zones', SIZE, '--sheddable-kw', 20000], clients=HTTP_OUTPUTS)
cluster.edit_cluster_file(lambda text: set_key(text, 'restore_only_on_release', 'true'))
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
cluster.stop_nodes([REMOVED_ID])
is_copied, is_empty = (not IS_CONTROL and f'--disk={name}' in sys.argv for name in ('copied', 'empty'))
if not (IS_CONTROL or is_copied or is_empty):
    apply_change(cluster, depth=3)
document = cluster.cli.show_document(0)
remove_entries(document, [REMOVED_ID])
cluster.cli.apply_document(0, document)
cluster.http.wait_for_stage(0, 'stable')
time.sleep(5)
cluster.start_nodes([REMOVED_ID])
wait_until(lambda: 'was removed' in cluster.http.get_status(REMOVED_ID).get('reason', ''))
time.sleep(3)
cluster.stop_nodes([REMOVED_ID])
if is_copied:
    cluster.disks.back_up_data([REMOVED_ID])
    cluster.disks.restore_data([REMOVED_ID])
elif is_empty:
    cluster.disks.erase_data([REMOVED_ID])
cluster.start_nodes([REMOVED_ID])
time.sleep(2)
print(f'output after the restart: {cluster.modbus.read_output(REMOVED_ID)}')
cluster.cli.run_with_address(0, 'release')


def has_zero_output() -> bool:
    output = cluster.modbus.read_output(REMOVED_ID)
    return bool(output and output.has_output and output.kilowatts == 0)


report_result(not poll_until(has_zero_output, 15, 0.5), f'expected an output of 0 kW, got {cluster.modbus.read_output(REMOVED_ID)}')
