#!/usr/bin/python3
# Expected failure: RE5
"""With order_mode: add and a hold of 50,000 kW, an order of 30,000 kW for 2 s is decided just as the cluster is disarmed for 3 s.

No controller applies the order. Expected: the order gets status 200 only if its controller has shown 80,000 kW.
With order_mode: max and an order of 80,000 kW (--additive=0), the reply is 504. --control omits the partition.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import sleep_until_offset, start_thread

IS_ADDITIVE = get_option('additive', 1)
HOLD_KW, EXPECTED_KW, ORDER_SLOT_COUNT, PARTITION_S, ATTEMPT_COUNT = 50000, 80000, 8, 3, 3
cluster = Cluster(size=9, max_faults=1, init_flags=['--order-mode', 'add' if IS_ADDITIVE else 'max'])
# max_excluded is 2, so the absence of three sites disarms the cluster, which still decides.
absent_ids, origin_id = cluster.list_others(cluster.committee)[:3], cluster.committee[0]
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(cluster.committee[1], HOLD_KW)


def isolate_sites() -> None:
    firewall.isolate_nodes(absent_ids)
    time.sleep(PARTITION_S)
    firewall.clear_rules()


for attempt in range(ATTEMPT_COUNT):
    cluster.wait_for_output(HOLD_KW)
    time.sleep(3)
    outputs_kw: list[int] = []
    threads = [start_thread(lambda: outputs_kw.extend(cluster.modbus.list_outputs_kw(origin_id, duration_s=7)))]
    first_slot = sleep_until_offset(50)
    threads += [] if IS_CONTROL else [start_thread(isolate_sites)]
    order = {'setpoint_kw': EXPECTED_KW - HOLD_KW * IS_ADDITIVE, 'slot_count': ORDER_SLOT_COUNT}
    reply = cluster.http.send_request(origin_id, 'PUT', '/v1/order', order)
    for thread in threads:
        thread.join()
    applied_kw = {row['output_kw'] for i in cluster.ids for row in cluster.http.list_slots(i, first_slot, first_slot + 26) if row['applied_at']}
    print(f'attempt {attempt}: {reply}; outputs at the origin={outputs_kw}; applied at any controller={sorted(applied_kw)}')
    if reply.status == 200 and EXPECTED_KW not in [*outputs_kw, *applied_kw]:
        report_result(True, f'the order got status 200: expected an output of {EXPECTED_KW} kW, got at most {max(applied_kw)} kW')
report_result(False, 'each order with status 200 was applied')
