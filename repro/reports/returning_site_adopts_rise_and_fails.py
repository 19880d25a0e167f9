#!/usr/bin/python3
"""A site is down at 0 kW. During a later order it starts, and crashes as soon as its equipment has read its share of 10,000 kW.
The order then ends. All other sites run and are connected throughout.

Expected: the fleet view counts that share as stranded, or as unknown. --control waits 3 s before the second crash.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

SIZE, CRASHED_ID, SHARE_KW, ATTEMPT_COUNT = 7, 6, 10000, 4
cluster = Cluster(SIZE, 2, ['--sheddable-kw', 20000])


def set_order(kilowatts: int) -> None:
    cluster.cli.run_with_address(0, 'order', kilowatts)
    cluster.wait_for_output(kilowatts)
    time.sleep(2)


cluster.start_and_wait_for_output(0)
hidden_count = 0
for _ in range(ATTEMPT_COUNT):
    time.sleep(3)
    cluster.kill_nodes([CRASHED_ID])
    time.sleep(2)
    set_order(SIZE * SHARE_KW)
    cluster.start_nodes([CRASHED_ID])
    wait_until(lambda: (output := cluster.modbus.read_output(CRASHED_ID)) and output.kilowatts, interval_s=0.005)
    time.sleep(3 if IS_CONTROL else 0)
    last_output = cluster.modbus.read_output(CRASHED_ID)
    cluster.kill_nodes([CRASHED_ID])
    time.sleep(2)
    set_order(0)
    fleet = cluster.http.get_json(0, '/v1/fleet')
    print(f'last_output={last_output} stranded_kw={fleet["stranded_kw"]} unknown_share_count={fleet["unknown_share_count"]}')
    hidden_count += fleet['stranded_kw'] < SHARE_KW and not fleet['unknown_share_count']
    cluster.start_nodes([CRASHED_ID])
    cluster.wait_for_output(0)
report_result(hidden_count, f'expected stranded_kw={SHARE_KW}, got less in {hidden_count} of {ATTEMPT_COUNT} attempts')
