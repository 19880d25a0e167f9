#!/usr/bin/python3
"""A site stops during an order, and is removed. The committee changes, the order is released, and the site starts again.

Expected (OU8): it learns of the release, and its share is 0 kW within 20 s. --control changes the depth instead of the committee.
"""
import signal
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries
from harness.lost_epoch import apply_change
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

SIZE, REMOVED_ID, ORDER_KW = 8, 7, 80000
cluster = Cluster(SIZE, 1, ['--zones', SIZE, '--sheddable-kw', 20000], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
time.sleep(get_option('delay_s', 3))
cluster.kill_nodes([REMOVED_ID], get_option('signal', signal.SIGTERM))
document = cluster.cli.show_document(0)
remove_entries(document, [REMOVED_ID])
cluster.cli.apply_document(0, document)
cluster.http.wait_for_stage(0, 'stable')
apply_change(cluster, **({'depth': 3} if IS_CONTROL else {'committee': [0, 1, 2, 3, 5]}))
cluster.cli.run_with_address(0, 'release')
cluster.wait_for_output(0)
cluster.start_nodes([REMOVED_ID])
time.sleep(2)
is_restored = poll_until(lambda: cluster.modbus.read_share_kw(REMOVED_ID) == 0, 20, 0.5)
cluster.http.print_statuses([REMOVED_ID])
report_result(not is_restored, f'expected a share of 0 kW, got {cluster.modbus.read_share_kw(REMOVED_ID)} kW')
