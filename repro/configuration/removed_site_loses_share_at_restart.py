#!/usr/bin/python3
"""Under a restoration policy with steps, an operator removes a running site during an order of 70,000 kW, and then
lowers the order to 60,000 kW. The removed site follows that fall, and then restarts with its disk.
Expected: its share after the restart equals the one before, and does not rise at the next fall of the output.
--control omits the fall before the restart."""
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries, set_policy
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(7, 1, ['--sheddable-kw', 100000])
cluster.edit_cluster_file(lambda text: set_policy(text, 'restore_step_kw: 10000, restore_interval_ms: 2000'))
site = cluster.list_others(cluster.committee)[0]
member = cluster.committee[0]


def lower_order(kilowatts: int) -> None:
    cluster.cli.run_with_address(member, 'order', kilowatts)
    wait_until(lambda: cluster.http.get_output_kw(site) == kilowatts)


cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(member, 'order', 70000)
cluster.wait_for_output(70000)
document = cluster.cli.show_document(member)
remove_entries(document, [site])
cluster.cli.apply_document(member, document, check=False)
time.sleep(2)
if not IS_CONTROL:
    lower_order(60000)
time.sleep(1)
share_before_kw = cluster.modbus.read_share_kw(site)
assert share_before_kw, 'share_before_kw=0, expected a positive share under the restoration policy'
cluster.stop_nodes([site])
cluster.start_nodes([site])
wait_until(lambda: cluster.modbus.read_output(site))
time.sleep(3)
share_after_kw = cluster.modbus.read_share_kw(site)
lower_order(50000)
report_result(share_after_kw != share_before_kw, f'expected share_kw={share_before_kw} after the restart, got {share_after_kw}, '
              f'and {cluster.modbus.read_share_kw(site)} after the next fall')
