#!/usr/bin/python3
"""While 50,000 kW are shed, `maintenance on` runs at the same time at three sites. All keep running, and none has had a request.
Expected (P6, W3, docs/deployment.md): the output can still fall. --control runs the three commands one after the other."""
from concurrent.futures import ThreadPoolExecutor
from harness import *

cluster = Cluster(16, 4)
group = [11, 15, 2]
relay_site = 1
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
wait_until(lambda: cluster.put_proposal(relay_site, 50000)[0] == 200)
time.sleep(3)
with ThreadPoolExecutor(1 if IS_CONTROL else 3) as executor:
    print(*executor.map(lambda site: cluster.run_cli(site, 'maintenance', 'on'), group), sep='\n')
time.sleep(3)
wait_until(lambda: cluster.put_proposal(relay_site, 0)[0] == 200)
time.sleep(20)
summary = cluster.get_summary(relay_site)
print(summary)
report_result(summary['output_kw'] != 0, f'20 s after the only request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]}')
