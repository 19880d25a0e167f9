#!/usr/bin/python3
"""With confirmation_count=2, 20 sites shed load and end their requests. One more site has a confirmed Modbus hold of 80,000 kW, which its master wrote once.
`config apply` lowers the count to 1. The 20 sites request 80,000 kW and then 10,000 kW, so that hold alone keeps the output. Then its site crashes.
Expected (docs/guarantees.md#requests: a confirmed hold survives any crashes): the output stays at 80,000 kW. --control leaves the first event out."""
from harness import *

cluster = Cluster(24, 2)
site = cluster.list_others(cluster.committee)[-1]
relay_sites = cluster.list_others([site])[:20]


def write_confirmed_proposals(sites, kilowatts):
    for thread in [start_thread(wait_until, lambda i=i: cluster.put_proposal(i, kilowatts)[0] == 200) for i in sites]:
        thread.join()


text = open(cluster.directory + '/cluster.yaml').read()
with open(cluster.directory + '/cluster.yaml', 'w') as cluster_file:
    cluster_file.write(text.replace('confirmation_count: 1', 'confirmation_count: 2'))
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
wait_until(lambda: cluster.write_proposal(site, 80000) == 0)
if not IS_CONTROL:
    write_confirmed_proposals(relay_sites, 10000)
    cluster.wait_for_output(10000)
write_confirmed_proposals(relay_sites, 0)
cluster.wait_for_output(0)
time.sleep(6)
status, output = cluster.apply_configuration(0, lambda text: text.replace('confirmation_count: 2', 'confirmation_count: 1'))
assert status == 0, f'config apply: status={status}, expected 0: {output}'
time.sleep(6)
write_confirmed_proposals(relay_sites, 80000)
cluster.wait_for_output(80000)
write_confirmed_proposals(relay_sites, 10000)
time.sleep(3)
cluster.wait_for_output(80000)
cluster.kill_nodes([site])
changes = cluster.trace_output(0, 8)
print(changes, cluster.get_summary(0))
lowest_kw = min(output[0] for _, output in changes if output)
report_result(lowest_kw < 80000, f'after the crash of site={site}: expected output_kw=80000, got output_kw={lowest_kw}')
