#!/usr/bin/python3
"""With confirmation_count 2 and t = 4, an operator puts three sites into maintenance. All keep running, and none has had a request.
Expected (P6, W3): a later request can fall to 0 kW. --control leaves out the third."""
from harness import *

cluster = Cluster(16, 4, ['--confirmation-count', '2'])
group = [11, 15, 2]
relay_sites = [1, 3]
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
for site in group[:2 if IS_CONTROL else 3]:
    print(cluster.run_cli(site, 'maintenance', 'on'))
time.sleep(3)
for kilowatts in (50000, 0):
    for site in relay_sites:
        wait_until(lambda: cluster.put_proposal(site, kilowatts)[0] == 200)
    time.sleep(2 if kilowatts else 20)
summary = cluster.get_summary(relay_sites[0])
print(summary)
report_result(summary['output_kw'] != 0, f'20 s after every request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
