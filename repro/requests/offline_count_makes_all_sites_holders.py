#!/usr/bin/python3
"""No site has ever had a request. After a clean stop, `config offline` raises confirmation_count from 1 to 2. Two sites stay down.
Two other sites later request 50,000 kW and then 0 kW. Expected (docs/policy.md#holds: a fall waits only for sites that have had a hold): the
output falls to 0 kW. --control makes the change with `config apply` before the stop."""
from harness import *

cluster = Cluster(16, 4)
group = [11, 15]
relay_sites = [1, 3]


def raise_count(text):
    return text.replace('confirmation_count: 1', 'confirmation_count: 2')


def run_offline(*arguments):
    subprocess.run([cluster.binary, 'config', 'offline', *arguments], check=True, stdout=subprocess.DEVNULL, cwd=cluster.directory)


def write_proposals(kilowatts):
    for site in relay_sites:
        wait_until(lambda: cluster.put_proposal(site, kilowatts)[0] == 200)


cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
if IS_CONTROL:
    assert cluster.apply_configuration(0, raise_count)[0] == 0
    time.sleep(3)
else:
    with open(cluster.directory + '/edited.yaml', 'w') as edited:
        edited.write(raise_count(cluster.run_cli(0, 'config', 'show')[1]))
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
if not IS_CONTROL:
    run_offline('prepare', 'edited.yaml', '--data-dir', cluster.get_data_directory(0), '--out', 'record')
    for i in cluster.ids:
        run_offline('install', 'record', '--data-dir', cluster.get_data_directory(i))
cluster.start_nodes(cluster.list_others(group))
cluster.wait_for_output(0)
time.sleep(15)
write_proposals(50000)
cluster.wait_for_output(50000)
write_proposals(0)
time.sleep(12)
summary = cluster.get_summary(relay_sites[0])
print(f'group={group}', summary)
report_result(summary['output_kw'] != 0, f'12 s after every request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
