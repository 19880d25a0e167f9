#!/usr/bin/python3
"""14 of 19 sites get PUT /v1/maintenance in the same slot; max_excluded is 8. Another site then asks for 80,000 kW.
Expected (C10): requests beyond the limit are refused, so at most 8 controllers are fenced. --control sends the requests one after another."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

MAX_EXCLUDED = 8
cluster = Cluster(19, 4, ['--sheddable-kw', '10000'])
sites, source, statuses = cluster.ids[:14], 18, {}
cluster.start_and_wait_for_output(0)
time.sleep(2)


def enter_maintenance(i):
    statuses[i] = cluster.http.send_request(i, 'PUT', '/v1/maintenance', timeout_s=12).status


sleep_until_offset(150)
threads = []
for i in sites:
    threads.append(start_thread(enter_maintenance, i))
    if IS_CONTROL:
        threads[-1].join()
for thread in threads:
    thread.join()
print(f'http_statuses={sorted(statuses.values())} proposal={cluster.http.put_proposal(source, 80000)}')
time.sleep(10)
reports = {i: cluster.http.get_status(i) for i in cluster.ids}
fenced = [i for i in cluster.ids if not reports[i]['live']]
print('state and output_kw of the fenced:', [(reports[i]['maintenance'], reports[i]['output']['setpoint_kw']) for i in fenced])
print({key: reports[source][key] for key in ('armed', 'unlisted', 'in_maintenance', 'counted_out', 'counted_out_share_kw')},
      f'shed_kw={sum(report["output"]["share_kw"] for report in reports.values())} valid_count={cluster.count_valid(80000)}',
      f'proposal_statuses={[cluster.http.put_proposal(i, 90000, 1).status for i in fenced]}')
report_result(len(fenced) > MAX_EXCLUDED, f'expected at most {MAX_EXCLUDED} fenced controllers; got {len(fenced)}')
