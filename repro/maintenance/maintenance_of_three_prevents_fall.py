#!/usr/bin/python3
"""With confirmation_count 2 and t = 4, an operator puts three sites into maintenance. All keep running, and none has had a request.
Expected (P6, W3): a later request can fall to 0 kW. --control leaves out the third."""
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL

cluster = Cluster(16, 4, ['--confirmation-count', '2'])
group = [11, 15, 2]
relay_sites = [1, 3]
cluster.start_and_wait_for_output(0)
time.sleep(3)
for site in group[:2 if IS_CONTROL else 3]:
    print(cluster.cli.run_with_address(site, 'maintenance', 'on', check=False))
time.sleep(3)
for kilowatts in (50000, 0):
    for site in relay_sites:
        cluster.http.put_confirmed_proposal(site, kilowatts)
    time.sleep(2 if kilowatts else 20)
report_output(cluster, relay_sites[0], 0, '20 s after every request fell to 0 kW')
