#!/usr/bin/python3
"""A relay lowers its Modbus hold of 80,000 kW to 0 kW while one peer is down. The output falls to 0 kW. The site and two others
then crash (t = 4), and the peer returns. Later another site requests 50,000 kW and then 0 kW.
Expected (docs/guarantees.md#requests): the ended hold stays ended, so the output falls to 0 kW. --control stops that peer only after the withdrawal."""
from harness import *

cluster = Cluster(16, 4)
group = [0, 11, 15, 2]
site, stale_peer, other_site = group[0], group[3], cluster.list_others(group)[0]


def write_confirmed_proposal(i, kilowatts):
    wait_until(lambda: cluster.write_proposal(i, kilowatts) == 0)


cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
write_confirmed_proposal(site, 80000)
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes([] if IS_CONTROL else [stale_peer])
write_confirmed_proposal(site, 0)
cluster.wait_for_output(0)
time.sleep(3)
cluster.kill_nodes(group if IS_CONTROL else group[:3])
cluster.start_nodes([stale_peer])
cluster.wait_for_output(0)
time.sleep(5)
write_confirmed_proposal(other_site, 50000)
cluster.wait_for_output(50000)
write_confirmed_proposal(other_site, 0)
time.sleep(12)
summary = cluster.get_summary(other_site)
print(f'group={group}', summary)
report_result(summary['output_kw'] != 0, f'12 s after every request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
