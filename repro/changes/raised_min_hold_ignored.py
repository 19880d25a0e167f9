#!/usr/bin/python3
"""While load is shed, the operator raises policy.min_hold_ms from 2 s to 10 minutes. The source then lowers its request.

Expected (P13): a fall waits until min_hold_ms after the last increase, so the output stays.
--control: the same change is applied before the increase.
"""
from harness import *

cluster = Cluster(7, 1, ['--min-hold', '2s'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)


def raise_min_hold():
    document = cluster.show_configuration(0)
    document['policy']['min_hold_ms'] = 600000
    print(cluster.apply_configuration(0, document))
    cluster.wait_until_stable(0)


if IS_CONTROL:
    raise_min_hold()
assert cluster.write_proposal_with_retries(6, 50000) == 0
cluster.wait_for_output(50000)
increase_time = time.time()
if not IS_CONTROL:
    raise_min_hold()
time.sleep(3)
assert cluster.write_modbus_proposal(6, 0) == 0
has_fallen = poll_until(lambda: cluster.read_output(0) == (0, True), 8)
report_result(has_fallen, f'expected output_kw=50000 for min_hold_ms=600000 after the increase, got {cluster.read_output(0)[0]} after {time.time() - increase_time:.1f} s')
