#!/usr/bin/python3
# Expected failure: AV6 (intermittent)
# Runs alone: 1,000 processes
"""All links of 1,000 sites get an undeclared delay of 250 ms for 30 s, and are then repaired. Expected: no link is scheduled as slow
10 s after the repair (`slowdown-end` in audit/README.md); the script allows 12 s. --control omits the delay. --size=100 passes too."""
import dataclasses
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_ONLY

SIZE, DELAY_MS, DELAY_DURATION_S = get_option('size', 1000), 250, 30
LIMIT_S, OBSERVATION_S = 12, 70

network = Network()
cluster = Cluster(SIZE, min(30, SIZE // 5), ['--zones', min(20, SIZE)], clients=dataclasses.replace(HTTP_ONLY, wait_timeout_s=60))
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 1000)
if not IS_CONTROL:
    network.set_rules([LinkRule(delay_ms=DELAY_MS)])
    time.sleep(DELAY_DURATION_S)
    assert cluster.http.get_status(0)['stride_slots'] > 1, f'stride_slots=1 under delay_ms={DELAY_MS}, expected 2 or 4'
    network.set_rules([])
repair_time, slowdown_s, stride_s, previous_state = time.time(), 0.0, 0.0, None
while (elapsed_s := time.time() - repair_time) < min(OBSERVATION_S, max(slowdown_s, stride_s) + 5):
    status = cluster.http.get_status(0)
    slow_count = sum('delay' in problem['reason'] for problem in status['peer_problems'])
    state = (status['stride_slots'], status['action_delay_slots'], status['link']['scheduled']['delay_ms'], slow_count)
    if state != previous_state:
        print('elapsed_s={:.1f} stride_slots={} action_delay_slots={} scheduled_delay_ms={} slow_peer_count={}'.format(elapsed_s, *state))
    previous_state = state
    if slow_count > 0 or status['link']['scheduled'] != status['link']['declared']:
        slowdown_s = elapsed_s
    if status['stride_slots'] > 1:
        stride_s = elapsed_s
    time.sleep(0.5)
report_result(slowdown_s > LIMIT_S, f'expected no slowdown {LIMIT_S} s after the repair, got slowdown_s={slowdown_s:.1f} stride_s={stride_s:.1f}')
