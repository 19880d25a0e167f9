#!/usr/bin/python3
# Expected failure: FI8
"""Three of seven metered sites (max_excluded = 2) are cut off in a steady period, directly after a round of acknowledgements.
Expected (docs/protocol/steady-slots.md): the other sites are disarmed within 1.75 s.

--control cuts them off three slots later.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, sleep_until_offset, wait_until

CUT_SITES, ACK_PERIOD_SLOTS, CUT_OFFSET_MS, TRIAL_COUNT, LIMIT_S, REQUEST_KW = [4, 5, 6], 4, 35, 6, 1.75, 50000
CUT_PHASE = 3 if IS_CONTROL else 0


def measure_armed_time():
    """Return the seconds from the cut to the start of the last read that shows an armed output."""
    cluster.wait_for_output(REQUEST_KW, timeout_s=40)
    time.sleep(4)
    wait_until(lambda: (get_slot() + 1) % ACK_PERIOD_SLOTS == CUT_PHASE, 5, 0.01)
    sleep_until_offset(CUT_OFFSET_MS)
    firewall.isolate_nodes(CUT_SITES)
    cut_time = armed_time = time.time()
    while (read_time := time.time()) < cut_time + 3:
        if cluster.modbus.read_output(0).is_armed:
            armed_time = read_time
        time.sleep(0.01)
    firewall.clear_rules()
    return round(armed_time - cut_time, 2)


firewall.create_table()
cluster = Cluster(7, 1, ['--zones', 7, '--metered'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, REQUEST_KW)
armed_times_s = [measure_armed_time() for _ in range(TRIAL_COUNT)]
report_result(max(armed_times_s) > LIMIT_S, f'expected at most {LIMIT_S} s, got armed_times_s={armed_times_s}')
