#!/usr/bin/python3
"""Links declare a delay of 100 ms, so the action delay is 8 slots. A proposal of 50 MW for one slot is followed 7 slots later by one
of 20 MW, whose decision arrives while the output is 50 MW. The output then falls to 0 kW, so the second proposal is a rise.
Expected (docs/api.md#proposals): its 200 comes only once it is applied, and a later one must get 200.
--control omits the first proposal."""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset, start_thread

FIRST_KW, SECOND_KW, SITE = 50000, 20000, 6
cluster = Cluster(7, 1)
cluster.edit_cluster_file(lambda text: set_key(text, 'delay_ms', 100))
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, 0)
time.sleep(4)
action_delay = cluster.http.get_status(SITE)['action_delay_slots']
start = time.time()
changes: list[tuple[float, int]] = []
reply_times_s: list[float] = []


def record_outputs() -> None:
    while time.time() < start + 7:
        output = cluster.modbus.read_output(SITE)
        if output and (not changes or changes[-1][1] != output.kilowatts):
            changes.append((round(time.time() - start, 2), output.kilowatts))
        time.sleep(0.01)


reader = start_thread(record_outputs)
sleep_until_offset(100)
if not IS_CONTROL:
    cluster.http.start_one_slot_proposal(0, FIRST_KW)
for _ in range(action_delay - 1):
    sleep_until_offset(100)
reply = cluster.http.start_one_slot_proposal(SITE, SECOND_KW)
reply.add_done_callback(lambda _: reply_times_s.append(round(time.time() - start, 2)))
reader.join()
rise_s = next((at_s for at_s, kilowatts in changes if kilowatts == SECOND_KW), None)
cluster.http.put_confirmed_proposal(SITE, SECOND_KW, slot_count=1)
report_result(reply.result().status == 200 and (rise_s is None or rise_s > reply_times_s[0] + 0.5),
              f'expected no status 200 before {SECOND_KW} kW, got {reply.result()} at {reply_times_s[0]} s, and the outputs {changes}')
