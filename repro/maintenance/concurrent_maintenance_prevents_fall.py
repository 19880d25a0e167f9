#!/usr/bin/python3
"""While 50,000 kW are shed, `maintenance on` runs at the same time at three sites. All keep running, and none has had a request.
Expected (P6, W3, docs/deployment.md): the output can still fall. --control runs the three commands one after the other."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

cluster = Cluster(16, 4)
group = [11, 15, 2]
relay_site = 1
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(relay_site, 50000)
time.sleep(3)
with ThreadPoolExecutor(1 if IS_CONTROL else 3) as executor:
    print(*executor.map(lambda site: cluster.cli.run_with_address(site, 'maintenance', 'on', check=False), group), sep='\n')
time.sleep(3)
cluster.http.put_confirmed_proposal(relay_site, 0)
time.sleep(20)
report_output(cluster, relay_site, 0, '20 s after the only request fell to 0 kW')
