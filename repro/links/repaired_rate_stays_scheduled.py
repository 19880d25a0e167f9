#!/usr/bin/python3
# Expected failure: AV6
"""In an idle cluster of 5, one site's link runs at 64 kbit/s until the roster records that. It then returns to the declared 1,000 kbit/s.
Expected: the site's scheduled rate and the cluster's action_time_ms are the initial ones at most 10 s after the repair.

--control keeps the link at 1,000 kbit/s.
"""
import time

from harness.cluster import Cluster
from harness.links import Network, build_link_rules
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT
from harness.timing import measure_wait, wait_until

SLOW_SITE, DECLARED_RATE_KBIT_S, SLOW_RATE_KBIT_S = 4, 1000, 64
PROMISED_TIME_S, MARGIN_S = 10, 2

network = Network()
cluster = Cluster(5, 2, clients=HTTP_ONLY_SHORT_TIMEOUT)
cluster.start_and_wait_for_output(0)


def get_action_time_ms() -> float:
    return cluster.http.get_status(0)['action_time_ms']


def is_scheduled_slower() -> bool:
    return cluster.http.get_status(SLOW_SITE)['link']['scheduled']['rate_kbit_s'] < DECLARED_RATE_KBIT_S / 2


wait_until(lambda: get_action_time_ms() < 200)
initial_action_time_ms = get_action_time_ms()
network.set_rules(build_link_rules([SLOW_SITE], rate_kbit_s=DECLARED_RATE_KBIT_S if IS_CONTROL else SLOW_RATE_KBIT_S))
if not IS_CONTROL:
    wait_until(is_scheduled_slower, 45)
time.sleep(4)
slow_action_time_ms = get_action_time_ms()
network.set_rules(build_link_rules([SLOW_SITE], rate_kbit_s=DECLARED_RATE_KBIT_S))
recovery_time_s = measure_wait(lambda: not is_scheduled_slower() or get_action_time_ms() <= initial_action_time_ms, 45)
report_result(recovery_time_s is None or recovery_time_s > PROMISED_TIME_S + MARGIN_S,
              f'action_time_ms rose from {initial_action_time_ms} to {slow_action_time_ms}; '
              f'expected the initial schedule within {PROMISED_TIME_S} s of the repair, got recovery_time_s={recovery_time_s}')
