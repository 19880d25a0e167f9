#!/usr/bin/python3
"""One acceptor is switched off. An order of 70,000 kW follows. The other acceptors lose their disks, and all nine start, as docs/deployment.md#lost-disks asks.
The two other controllers have run throughout, and have the order. The operator runs `resume`.
Expected: the output stays 70,000 kW, because only "an output that only missing controllers stored is lost".

Usage: BINARY [--control]. In the control, the acceptor that was off loses its disk too."""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import declare_narrow_links
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster = Cluster(11, 3)
declare_narrow_links(cluster)
cluster.start_and_wait_for_output(0)
(stale_acceptor, *other_acceptors), observer = cluster.committee, cluster.list_others(cluster.committee)[0]
time.sleep(1)
cluster.stop_nodes([stale_acceptor])
cluster.cli.run_with_id(observer, 'order', 70000)
cluster.wait_for_output(70000)
time.sleep(2)
cluster.kill_nodes(other_acceptors)
cluster.disks.erase_data(cluster.committee if IS_CONTROL else other_acceptors)
cluster.start_nodes(cluster.committee)
time.sleep(4)
wait_until(lambda: cluster.cli.run_with_id(other_acceptors[0], 'resume', check=False).exit_status == 0)
wait_until(lambda: cluster.modbus.read_output(observer).is_valid)
time.sleep(2)
print(cluster.http.format_status(observer))
output_kw = cluster.http.get_output_kw(observer)
report_result(output_kw != 70000, f'output_kw={output_kw} after resume (expected 70000)')
