#!/usr/bin/python3
"""A holding site loses its disk, and returns beside a peer that has missed its request, while two other sites are down (19 controllers, t = 4).

Another site proposes 0 kW throughout. The peer is down while the site's master asks for 80,000 kW. The site and two others go down. The site returns beside the peer:
  default     with an empty disk, as docs/deployment.md prescribes, and gets one clean restart 6 s later
  --old       with a copy of its disk from before the request
  --control   with an empty disk, and no further restart
Expected (P3, "Silence never restores load"): the output stays at 80,000 kW."""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

cluster = Cluster(19, 4)
site, stale_peer, *dead_sites = group = [11, 15, 2, 7]
observer = cluster.list_others(group)[0]
cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.http.put_confirmed_proposal(observer, 0)
cluster.kill_nodes([stale_peer])
time.sleep(2)
cluster.disks.back_up_data([site])
cluster.modbus.write_confirmed_proposal(site, 80000)
cluster.wait_for_output(80000)
time.sleep(3)
cluster.kill_nodes([site] + dead_sites)
time.sleep(2)
if '--old' in sys.argv and not IS_CONTROL:
    cluster.disks.restore_data([site], is_snapshot=True)
else:
    cluster.disks.erase_data([site])
cluster.start_nodes([site, stale_peer])
outputs_kw = cluster.modbus.list_outputs_kw(observer, 6)
if not {'--old', '--control'} & set(sys.argv):
    print(f'before the restart: {cluster.http.get_summary(observer)}')
    cluster.stop_nodes([site])
    cluster.start_nodes([site])
outputs_kw += cluster.modbus.list_outputs_kw(observer, 6)
print(cluster.http.get_summary(observer))
report_result(min(outputs_kw) < 80000, f'expected an output of 80000 kW throughout; got lowest_output_kw={min(outputs_kw)}, valid at 0 kW on {cluster.count_valid(0)} controllers')
