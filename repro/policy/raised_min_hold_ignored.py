#!/usr/bin/python3
"""While load is shed, the operator raises policy.min_hold_ms from 2 s to 10 minutes. The source then lowers its request.

Expected (P13): a fall waits until min_hold_ms after the last increase, so the output stays.
--control: the same change is applied before the increase.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(7, 1, ['--zones', '7', '--min-hold', '2s'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)


def raise_min_hold():
    document = cluster.cli.show_document(0)
    document['policy']['min_hold_ms'] = 600000
    print(cluster.cli.apply_document(0, document).text)
    cluster.http.wait_for_stage(0, 'stable')


if IS_CONTROL:
    raise_min_hold()
assert cluster.modbus.write_proposal_with_retries(6, 50000) == 0
cluster.wait_for_output(50000)
increase_time = time.time()
if not IS_CONTROL:
    raise_min_hold()
time.sleep(3)
assert cluster.modbus.write_proposal(6, 0) == 0
has_fallen = poll_until(lambda: cluster.http.get_output(0) == (0, True), 8)
report_result(has_fallen, f'expected output_kw=50000 for min_hold_ms=600000 after the increase, got {cluster.http.get_output(0).kilowatts} after {time.time() - increase_time:.1f} s')
