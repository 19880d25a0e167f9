#!/usr/bin/python3
"""With confirmation_count 2, the cluster loses six disks at 0 kW, and the operator runs `resume`. Every site then requests 50,000 kW and 0 kW.
Expected: the output falls to 0 kW. --control has a confirmation_count of 1."""
from hold_cluster import *

cluster = HoldCluster(9, 2, f'confirmation_count: {1 if IS_CONTROL else 2}')


def write_all_sites(kilowatts):
    run_in_parallel(lambda i: cluster.write_modbus(i, kilowatts), cluster.ids)
    time.sleep(3)


write_all_sites(0)
cluster.kill_nodes(cluster.ids)
cluster.erase_disks(cluster.ids[:6])
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.run_cli(0, 'resume')[0] == 0)
cluster.wait_for_output(0)
for kilowatts in 0, 50000, 0:
    write_all_sites(kilowatts)
cluster.report_output(0)
