#!/usr/bin/python3
# Expected failure: FI1
"""A site crashes directly after its equipment has read a change of the output: first after a rise, then after a fall.

Equipment keeps its last share. Expected: after the rise and a release, the fleet view counts that share as stranded.
After the fall and a new order, it does not count the site's share as shed. --control waits 3 s before each crash.
--depth=N sets the knowledge depth, and --delay_ms=N delays each crash.
"""
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import wait_until

SIZE, CRASHED_ID, SHARE_KW, ATTEMPT_COUNT = 7, 6, 10000, 3
ORDER_KW, CRASH_DELAY_S = SIZE * SHARE_KW, 3 if IS_CONTROL else get_option('delay_ms', 0) / 1000
cluster = Cluster(SIZE, max_faults=2, init_flags=['--sheddable-kw', 20000, '--depth', get_option('depth', 2)])
cluster.start_and_wait_for_output(0)


def set_output(kilowatts: int) -> None:
    cluster.http.wait_until(lambda: cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': kilowatts}).status == 200)
    cluster.wait_for_output(kilowatts)


def read_fleet_after_crash(initial_kw: int, changed_kw: int) -> dict[str, int]:
    """Change the output, crash the site once it shows that, return to initial_kw, and read the fleet view."""
    set_output(initial_kw)
    time.sleep(3)
    require_success(cluster.http.send_request(0, 'PUT', '/v1/order', {'setpoint_kw': changed_kw}))
    wait_until(lambda: cluster.modbus.read_share_kw(CRASHED_ID) == changed_kw // SIZE, interval_s=0.002)
    time.sleep(CRASH_DELAY_S)
    cluster.kill_nodes([CRASHED_ID])
    time.sleep(2)
    set_output(initial_kw)
    time.sleep(2)
    fleet = require_success(cluster.http.send_request(0, 'GET', '/v1/fleet'))
    print(f'last share={changed_kw // SIZE} kW, balance={cluster.http.get_status(0)["balance"]["sites"]}')
    cluster.start_nodes([CRASHED_ID])
    return fleet


errors = []
for _ in range(ATTEMPT_COUNT):
    fleet = read_fleet_after_crash(0, ORDER_KW)
    if fleet['stranded_kw'] < SHARE_KW and not fleet['unknown_share_count']:
        errors.append(f'crash after the rise: expected stranded_kw={SHARE_KW}, got {fleet["stranded_kw"]}')
    fleet = read_fleet_after_crash(ORDER_KW, 0)
    if fleet['shed_kw'] > ORDER_KW - SHARE_KW:
        errors.append(f'crash after the fall: expected shed_kw={ORDER_KW - SHARE_KW}, got {fleet["shed_kw"]} with shortfall_kw={fleet["shortfall_kw"]}')
    if errors:
        break
report_result(errors, '; '.join(errors) or 'the fleet view covered the last share after each crash')
