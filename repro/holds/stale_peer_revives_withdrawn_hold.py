#!/usr/bin/python3
"""A relay lowers its Modbus hold of 80,000 kW to 0 kW while one peer is down. The output falls to 0 kW. The site and two others
then crash (t = 4), and the peer returns. Later another site requests 50,000 kW and then 0 kW.
Expected (docs/guarantees.md#requests): the ended hold stays ended, so the output falls to 0 kW. --control stops that peer only after the withdrawal."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_fall_after_next_event
from harness.script import IS_CONTROL

cluster = Cluster(16, 4)
group = [0, 11, 15, 2]
site, stale_peer, other_site = group[0], group[3], cluster.list_others(group)[0]
cluster.start_and_wait_for_output(0)
time.sleep(3)
cluster.modbus.write_confirmed_proposal(site, 80000, timeout_s=20)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes([] if IS_CONTROL else [stale_peer])
cluster.modbus.write_confirmed_proposal(site, 0, timeout_s=20)
cluster.wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(group if IS_CONTROL else group[:3])
cluster.start_nodes([stale_peer])
report_fall_after_next_event(cluster, other_site)
