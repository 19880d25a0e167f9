#!/usr/bin/python3
"""A source has a confirmed hold of 80,000 kW. Its site restarts with an empty disk. The source retries `PUT /v1/proposal {"setpoint_kw": 0}`,
with the default of one slot, until it gets 200. The site then crashes. Expected (docs/guarantees.md#requests): a confirmed write that ends
a hold survives the crash, so the output falls to 0 kW. --control keeps the disk."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import measure_wait

cluster = Cluster(12, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
site, observer = cluster.list_others(cluster.committee)[-1], cluster.committee[0]
cluster.start_and_wait_for_output(0)
time.sleep(3)
assert cluster.http.put_proposal(observer, 0).status == cluster.http.put_proposal(site, 80000).status == 200
cluster.wait_for_output(80000)
time.sleep(3)
cluster.kill_nodes([site])
if not IS_CONTROL:
    cluster.disks.erase_data([site])
time.sleep(2)
cluster.start_nodes([site])
elapsed_s = measure_wait(lambda: cluster.http.send_request(site, 'PUT', '/v1/proposal', {'setpoint_kw': 0}, 5).status == 200, 20)
assert elapsed_s is not None, 'no write is confirmed'
cluster.kill_nodes([site])
time.sleep(8)
status = cluster.http.get_status(observer)
report_result(status['output']['setpoint_kw'], f'expected output_kw=0; got output_kw={status["output"]["setpoint_kw"]} valid={status["output"]["valid"]} '
              f'holds_kw={[hold["setpoint_kw"] for hold in status["holds"]]} confirmed_after_s={elapsed_s}')
