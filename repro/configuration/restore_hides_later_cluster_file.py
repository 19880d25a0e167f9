#!/usr/bin/python3
"""After the backups, a change exempts a hospital, and its `config show` is installed as the cluster file. All directories are restored.
Expected: the host problem `cluster_file` shows, and its advice brings the exemption back. --control restores nothing."""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

hospital = Feeder(0, 5000, 1)
grid = Grid(5, 1, [hospital] + [Feeder(site, 5000, 2) for site in range(1, 5)])
cluster = grid.cluster
grid.start_cluster()
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.start_and_wait_for_output(0)
cluster.cli.apply_edit(0, lambda text: text.replace('feeder-0-0;5000;1', 'feeder-0-0;5000;exempt'))
saved_text = cluster.cli.show_configuration(0)
cluster.stop_nodes()
cluster.edit_cluster_file(lambda _: saved_text)
cluster.disks.restore_data([] if IS_CONTROL else cluster.ids)
cluster.start_and_wait_for_output(0)
time.sleep(5)
kinds = [problem['kind'] for problem in cluster.http.get_status(0)['host']['problems']]
if not IS_CONTROL and 'cluster_file' in kinds:
    refusal = cluster.cli.run_with_address(0, 'config', 'apply', cluster.config_path, check=False)
    assert '--base-epoch 1' in refusal.text, f'expected the advice --base-epoch 1, got {refusal.text}'
    cluster.cli.run_with_address(0, 'config', 'apply', cluster.config_path, '--base-epoch', 1)
# After a restore of all directories, no feeder gets commands until an operator has confirmed its inhibits.
for site in [] if IS_CONTROL else cluster.ids:
    cluster.cli.run_with_address(site, 'inhibit', 'off', '--confirm-lost')
grid.send_order(4000)
wait_until(grid.sum_off_kw)
report_result(hospital.is_open, f'expected a closed breaker, got is_open={hospital.is_open} with host problems {kinds}')
