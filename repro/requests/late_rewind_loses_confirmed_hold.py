#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead. A relay writes its usual 0 kW. One replica of its site stops. The relay then holds 70,000 kW, which the site and two replicas store.
bdbd3e2 rewinds the cluster while those three are down (t = 4). After the upgrade they get `rewind apply` from the new binary, and start. Another relay writes 0 kW.
Expected (P3, O11; docs/rewind.md: step 4 can be run weeks later): the output stays at 70,000 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, bdbd3e2 runs the late `rewind apply`."""
from harness import *

NEW_BINARY, OLD_BINARY = map(os.path.abspath, sys.argv[1:3])
cluster = Cluster(16, 4, binary=OLD_BINARY)
group = [0, 11, 15, 2]  # A replica group of bdbd3e2.
site, stale_replica, late_sites, observer = group[0], group[3], group[:3], cluster.list_others(group)[0]
config_path = cluster.directory + '/cluster.yaml'


def stop_nodes():
    cluster.kill_nodes(list(cluster.processes), signal.SIGTERM)


def apply_rewind(binary, ids):
    for i in ids:
        subprocess.run([binary, 'rewind', 'apply', '--config', config_path, '--id', str(i), '--data-dir', cluster.get_data_directory(i)], check=True, stdout=subprocess.DEVNULL)


cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
stop_nodes()
cluster.clock_offset_s = 8 * 3600
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.write_proposal(site, 0) == 0)
time.sleep(3)
cluster.kill_nodes([stale_replica], signal.SIGTERM)
wait_until(lambda: cluster.write_proposal(site, 70000) == 0)
cluster.wait_for_output(70000)
time.sleep(6)
stop_nodes()
cluster.clock_offset_s = 0
subprocess.run([OLD_BINARY, 'rewind', 'prepare', '--config', config_path], check=True, stdout=subprocess.DEVNULL)
apply_rewind(OLD_BINARY, cluster.list_others(late_sites))
cluster.start_nodes(cluster.list_others(late_sites))
cluster.wait_for_output(70000)
time.sleep(2)
stop_nodes()
cluster.binary = NEW_BINARY
apply_rewind(OLD_BINARY if IS_CONTROL else NEW_BINARY, late_sites)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.write_proposal(observer, 0) == 0)
time.sleep(8)
summary = cluster.get_summary(observer)
report_result(summary['output_kw'] != 70000, f'group={group}; expected output_kw=70000, got {summary}')
