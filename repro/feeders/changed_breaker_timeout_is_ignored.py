#!/usr/bin/python3
"""Breakers take 3 s, so the operator raises policy.breaker_timeout_ms from 1,000 to 6,000 with `config apply`, and later orders 10 MW.

Expected: no breaker is replaced, so at most 10 MW are off. --control restarts the controllers after the change.
--lower=1 lowers the timeout from 30,000 to 1,000 ms, and the first breaker fails. Expected: it is replaced within 6 s.
"""
import time

from harness.cluster_file import set_key
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, get_option, report_result

ORDER_KW, IS_LOWERED = 10000, get_option('lower', 0)
OLD_MS, NEW_MS = (30000, 1000) if IS_LOWERED else (1000, 6000)
feeders = [Feeder(site, 5000, 2, travel_s=0.1 if IS_LOWERED else 3) for site in range(7) for _ in range(2)]
grid = Grid(7, 1, [Feeder(6, 5000, 1, travel_s=3, can_open=not IS_LOWERED), *feeders], ['--breaker-timeout', f'{OLD_MS}ms'])
cluster = grid.cluster
grid.start_cluster()


def set_timeout(text: str) -> str:
    if 'breaker_timeout_ms' in text:
        return set_key(text, 'breaker_timeout_ms', NEW_MS)
    return text.replace('policy:\n', f'policy:\n  breaker_timeout_ms: {NEW_MS}\n')


print(cluster.cli.apply_edit(0, set_timeout).text)
cluster.http.wait_for_stage(0, 'stable')
assert all(f'breaker_timeout_ms: {OLD_MS}\n' not in cluster.cli.show_configuration(i) for i in cluster.ids)
if IS_CONTROL:
    cluster.stop_nodes()
    cluster.start_and_wait_for_output(0)
time.sleep(3)
grid.send_order(ORDER_KW)
samples_kw = grid.sample_off_kw(6 if IS_LOWERED else 10)
report_result(max(samples_kw) != ORDER_KW, f'expected a peak of {ORDER_KW} kW off, got {max(samples_kw)} kW; {grid.format_state()}')
