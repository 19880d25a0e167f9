#!/usr/bin/python3
"""A relay holds 0 kW. Sites without a role crash, by default one, and in the next slot a client sends a proposal without
slot_count, the HTTP default. Its slot is decided on time, but its mark waits for the leases of the crashed sites.
Expected: a proposal that gets status 200 is the output of some site within 4 s. Without a crash, one must get 200.
--control omits the crash. --crashes=3 exceeds max_excluded."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import join_threads, sleep_until_offset, start_thread

REQUEST_KW, ATTEMPT_COUNT, MAX_ATTEMPT_COUNT = 20000, 5, 20
cluster = Cluster(9, 1)
site, *others = cluster.list_others(cluster.committee)[-4:]
crashing_sites = [] if IS_CONTROL else others[:get_option('crashes', 1)]
# These sites have no role while others have a faster link, so every slot is still decided.
cluster.edit_cluster_file(lambda text: text + 'link_classes: {narrow: {rate_kbit_s: 512, budget_per_slot: 32}}\n')
for i in others:
    cluster.edit_cluster_file(lambda text: text.replace(f'{{id: {i},', f'{{id: {i}, link: narrow,'))
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, 0)
outputs_kw: set[int] = set()
decided_count = 0
for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
    cluster.wait_for_output(0)
    time.sleep(3)
    outputs_kw.clear()
    readers = [start_thread(lambda i: outputs_kw.update(cluster.modbus.list_outputs_kw(i, 4)), i) for i in cluster.ids]
    first_slot = sleep_until_offset(150)
    reply = cluster.http.start_one_slot_proposal(site, REQUEST_KW)
    cluster.kill_nodes(crashing_sites)
    time.sleep(2)
    cluster.start_nodes(crashing_sites)
    join_threads(readers)
    print(f'attempt {attempt}: {reply.result()}, outputs_kw={sorted(outputs_kw)}')
    if reply.result().status == 200 and REQUEST_KW not in outputs_kw:
        report_result(True, f'expected {REQUEST_KW} kW at some site after status 200, got outputs_kw={sorted(outputs_kw)}')
    decided_count += ('decided', REQUEST_KW) in cluster.http.read_outcomes(site, first_slot, first_slot + 8).values()
    if decided_count and attempt >= ATTEMPT_COUNT:
        break
assert decided_count, f'no slot decided the proposal in {MAX_ATTEMPT_COUNT} attempts'
cluster.http.put_confirmed_proposal(site, REQUEST_KW, slot_count=1)
report_result(False, 'each proposal with status 200 was applied')
