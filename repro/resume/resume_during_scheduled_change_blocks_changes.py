#!/usr/bin/python3
"""Every process is killed directly after a change of the committee has become `scheduled`. All sites but one lose their disks.
All start again, and the operator runs `resume`.
Expected (docs/deployment.md#lost-disks): every site, the survivor included, gets a valid output, and a further change succeeds within --wait seconds.
--control kills after the end of the change. --lag=MS delays the kill. --erase=0 keeps the disks. --empty=1 then empties the survivor's directory.
--drop=1 does that directly after `resume` returns."""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until, start_thread, wait_until

SURVIVOR, ORDER_KW = 8, 50000
cluster = Cluster(9, 1, ['--zones', 9], clients=HTTP_OUTPUTS)


def get_stage(i: int) -> str:
    return str(cluster.http.get_status(i)['configuration']['stage'])


cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(SURVIVOR, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
time.sleep(1)
edited_text = set_key(cluster.cli.show_configuration(SURVIVOR), 'committee', [2, 3, 4, 5, 6])
start_thread(cluster.http.send_request, SURVIVOR, 'PUT', '/v1/configuration', {'cluster_file': edited_text}, 30)
wait_until(lambda: get_stage(SURVIVOR) == 'scheduled', interval_s=0.01)
if IS_CONTROL:
    cluster.http.wait_for_stage(SURVIVOR, 'stable')
    time.sleep(2)
time.sleep(get_option('lag', 0) / 1000)
cluster.kill_nodes()
cluster.disks.erase_data(cluster.list_others([SURVIVOR]) if get_option('erase', 1) else [])
cluster.start_nodes(cluster.ids)
time.sleep(7)
print('epoch of the survivor before resume:', cluster.http.get_status(SURVIVOR)['epoch'])
print(cluster.cli.run_with_address(3, 'resume', check=False).text)
if not get_option('drop', 0):
    cluster.wait_for_output(ORDER_KW, [3])
    time.sleep(5)
if get_option('empty', 0) or get_option('drop', 0):
    cluster.kill_nodes([SURVIVOR])
    cluster.disks.erase_data([SURVIVOR])
    cluster.start_nodes([SURVIVOR])
poll_until(lambda: get_stage(3) == 'stable' and cluster.has_output(ORDER_KW), get_option('wait', 20))
cluster.http.print_statuses([3, SURVIVOR])
is_valid = cluster.has_output(ORDER_KW)
result = cluster.cli.apply_edit(3, lambda text: set_key(text, 'min_hold_ms', 1000), check=False)
report_result(not is_valid or result.exit_status, f'expected valid outputs and a change, got is_valid={is_valid} and {result.text!r}')
