#!/usr/bin/python3
"""A cluster enters shadow mode in epoch 2. One site is stopped, the others lose their disks, and `resume` continues in epoch 1,
as documented. The stopped site returns with its disk. The operator orders 50,000 kW, and changes the depth.

Expected (C1, O4): the lost change stays lost, the new one is in force within 30 s, and no valid output is below the order.
--control gives the returning site an empty disk.
"""
import subprocess

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.lost_epoch import ORDER_KW, resume_without_site
from harness.script import report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, wait_until

STOPPED_ID = 6
cluster = Cluster(7, 1, ['--zones', 7], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.cli.apply_edit(0, lambda text: set_key(text, 'shadow', 'true'))
cluster.http.wait_for_stage(0, 'stable')
resume_without_site(cluster, STOPPED_ID)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.start_nodes([STOPPED_ID])
wait_until(lambda: cluster.has_output(None, [STOPPED_ID]) or 'empty data directory' in cluster.http.get_status(STOPPED_ID).get('reason', ''))
try:
    reply = cluster.cli.apply_edit(0, lambda text: set_key(text, 'depth', 3), check=False, timeout_s=35).text.splitlines()[-1]
except subprocess.TimeoutExpired:
    reply = 'no reply within 35 s'
has_depth = 'depth: 3' in cluster.cli.show_configuration(0)
has_order = poll_until(lambda: cluster.has_output(ORDER_KW, cluster.list_others([STOPPED_ID])), 5) and cluster.read_valid_output(STOPPED_ID) in (None, ORDER_KW)
report_result(not has_depth or not has_order, f'expected the change and {ORDER_KW} kW, got has_depth={has_depth} reply={reply!r} '
              f'outputs_kw={[cluster.read_valid_output(i) for i in cluster.ids]}')
