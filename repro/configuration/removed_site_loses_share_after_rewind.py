#!/usr/bin/python3
"""Under a restoration policy with steps, an operator removes a running site during an order of 70,000 kW. All controllers
restart with clocks that are 1 h ahead, and the removed site follows a fall to 60,000 kW. The cluster is rewound.

Expected (N803): the removed site's share after the rewind equals the one before, and does not rise at the next fall.
--control uses correct clocks and a full stop without a rewind.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries, set_policy
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(7, 1, ['--sheddable-kw', 100000])
cluster.edit_cluster_file(lambda text: set_policy(text, 'restore_step_kw: 10000, restore_interval_ms: 1000'))
site, member = cluster.list_others(cluster.committee)[0], cluster.committee[0]


def lower_order(kilowatts: int) -> None:
    wait_until(lambda: cluster.cli.run_with_address(member, 'order', kilowatts, check=False).exit_status == 0)
    wait_until(lambda: cluster.http.get_output_kw(site) == kilowatts, 20)
    time.sleep(1)


cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(member, 'order', 70000)
cluster.wait_for_output(70000)
document = cluster.cli.show_document(member)
remove_entries(document, [site])
cluster.cli.apply_document(member, document, check=False)
time.sleep(2)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 3600)
time.sleep(4)
lower_order(60000)
share_before_kw = cluster.modbus.read_share_kw(site)
assert share_before_kw, 'share_before_kw=0, expected a positive share under the restoration policy'
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_nodes(cluster.ids)
time.sleep(6)
share_after_kw = cluster.modbus.read_share_kw(site)
lower_order(50000)
report_result(share_after_kw != share_before_kw, f'expected share_kw={share_before_kw} after the rewind, got {share_after_kw}, '
              f'and {cluster.modbus.read_share_kw(site)} after the next fall')
