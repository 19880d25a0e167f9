#!/usr/bin/python3
"""One site holds 50,000 kW. After the backups, another site confirms an HTTP proposal of 30,000 kW for 40 minutes. All stop.
The second site keeps its disk, the others get their backups or empty disks, and the operator runs `gridpact resume`.
The second site then starts, and its Modbus master writes its cyclic 0 kW as soon as it can. All other masters write 0 kW.

Expected (docs/policy.md#absent-and-restarted-sites): the site inherits the HTTP hold that its disk shows, so the output stays at 30,000 kW.
The links are declared with a delay of 20 ms and a jitter of 25 ms, so a census follows its slot later than an offer.
--control delays the master's write by 3 s. --together=1 starts the site before `resume`. --erase=1 erases its disk.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_sources
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import start_thread

HIGH_SITE, LOW_SITE = 5, 6
cluster = Cluster(7, 1, ['--zones', '7', '--delay-ms', get_option('delay-ms', 20), '--jitter-ms', 25], clients=HTTP_OUTPUTS)
others = cluster.list_others([LOW_SITE])
for i in cluster.ids:
    cluster.edit_cluster_file(lambda text: set_sources(text, i, '[modbus, http]' if i == LOW_SITE else '[modbus]'))
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(HIGH_SITE, 50000)
cluster.wait_for_output(50000)
time.sleep(2)
cluster.disks.back_up_data(others)
cluster.http.put_confirmed_proposal(LOW_SITE, 30000)
time.sleep(2)
cluster.kill_nodes()
cluster.disks.restore_data(others)
cluster.disks.erase_data([2, 3, 4] + [LOW_SITE] * get_option('erase', 0))


def write_cyclically() -> None:
    while True:
        cluster.modbus.write_proposal(LOW_SITE, 0)
        time.sleep(get_option('period-ms', 100) / 1000)


if not IS_CONTROL:
    start_thread(write_cyclically)
cluster.start_nodes(cluster.ids if get_option('together', 0) else others)
time.sleep(4)
cluster.cli.run_with_address(0, 'resume', check=False)
cluster.wait_for_output(50000)
if LOW_SITE not in cluster.processes:
    cluster.start_nodes([LOW_SITE])
cluster.wait_for_output(50000)
time.sleep(3)
for i in cluster.ids:
    cluster.modbus.write_confirmed_proposal(i, 0)
lowest_kw = min(cluster.modbus.list_outputs_kw(0, duration_s=4))
report_result(lowest_kw < 30000, f'expected at least 30000 kW, got {lowest_kw} kW')
