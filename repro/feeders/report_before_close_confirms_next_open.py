#!/usr/bin/python3
"""An HTTP gateway gets `close` after a release, and fails while its breaker closes, so it never reports `closed`.

A second order of 7,000 kW follows 5 s later. Expected: the breaker does not report open within the breaker timeout,
so another feeder replaces it. With --control, the gateway fails directly after it has reported `closed`.
"""
import tempfile
import time

from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, start_thread, wait_until

FEEDER_KW, ORDER_KW, FAILING_SITE, SITES = 8000, 7000, 1, (1, 2)
open_sites: set[int] = set()


def send_reading(site: int) -> None:
    reading = {'measured_kw': 0, 'breaker': 'open'} if site in open_sites else {'measured_kw': FEEDER_KW, 'breaker': 'closed'}
    require_success(cluster.http.send_request(site, 'PUT', '/v1/feeders/Quarry', reading))


def run_gateway(site: int) -> None:
    """Report each change at once, and everything every 2 s. The gateway of FAILING_SITE ends at its first closing."""
    due_s = 0.0
    while True:
        command = cluster.http.get_json(site, '/v1/feeders')['feeders'][0]['command']
        if command == ('close' if site in open_sites else 'open'):
            open_sites.symmetric_difference_update({site})
            due_s = 0
            if site == FAILING_SITE and command == 'close':
                if IS_CONTROL:
                    send_reading(site)
                return
        if time.time() >= due_s:
            send_reading(site)
            due_s = time.time() + 2
        time.sleep(0.05)


with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write('site,feeder,nominal_kw,priority\n' + ''.join(f'controller-{site},Quarry,{FEEDER_KW},{site}\n' for site in SITES))
    table.flush()
    cluster = Cluster(5, 1, ['--feeders', table.name])
cluster.start_and_wait_for_output(0)
for site in SITES:
    start_thread(run_gateway, site)
time.sleep(1)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: cluster.http.get_json(0, '/v1/fleet')['shed_kw'] == FEEDER_KW and open_sites == {FAILING_SITE})
cluster.cli.run_with_address(0, 'release')
wait_until(lambda: not open_sites)
time.sleep(5)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
# The timeout exceeds the 30 s after which a reading is stale.
is_shed = poll_until(lambda: open_sites, 35)
time.sleep(1)
fleet = cluster.http.get_json(0, '/v1/fleet')
report_result(not is_shed, f'second order: expected at least {ORDER_KW} kW off, got {FEEDER_KW * len(open_sites)} kW; '
                           f'the fleet view has shed_kw={fleet["shed_kw"]} and shortfall_kw={fleet["shortfall_kw"]}')
