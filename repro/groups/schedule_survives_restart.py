#!/usr/bin/python3
"""A site schedules South and then East, and is killed for good. All others lose their processes before the start, and
again during the first order. Expected: each group sheds in its period and not before, and the change from South to
East has no dip. --control omits the kills."""
import datetime
import time

from harness.groups import EAST, SOUTH, GroupCluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

cluster = GroupCluster(HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
sender = 3


def restart_all() -> None:
    if not IS_CONTROL:
        cluster.kill_nodes()
        cluster.start_nodes(cluster.list_others([sender]))
        cluster.wait_for_output(0)


def sleep_until(instant_s: float) -> None:
    assert time.time() < instant_s, f'the restart has lasted {time.time() - instant_s:.1f} s too long'
    time.sleep(instant_s - time.time())


start_s = int(time.time()) + 12
change_s, end_s = start_s + 12, start_s + 17
zone = datetime.timezone(datetime.timedelta(hours=5, minutes=45))
for name, amount, from_s, until_s in [('South', '50%', start_s, change_s), ('East', 'all', change_s, end_s)]:
    start = datetime.datetime.fromtimestamp(from_s, zone).isoformat()
    arguments = ['order', amount, '--group', name, '--from', start, '--for', f'{until_s - from_s}s']
    print(cluster.cli.run_with_address(sender, *arguments).text)
restart_all()
sleep_until(start_s - 0.5)
cluster.check_shares('before the start', {}, timeout_s=0)
south_kw, east_kw = dict.fromkeys(SOUTH, 10000), dict.fromkeys(EAST, 20000)
cluster.check_shares('after the start', south_kw, timeout_s=2.5)
restart_all()
sleep_until(change_s - 1)
cluster.check_shares('after the second restart', south_kw, timeout_s=0)
while time.time() < change_s + 3:
    # South is read first, so a share that it has dropped must be at East already.
    shares_kw = cluster.read_shares_kw()
    if sum(shares_kw.values()) < 40000:
        cluster.faults.append(f'expected at least 40000 kW during the change, got {shares_kw}')
    time.sleep(0.05)
cluster.check_shares('after the change', east_kw, timeout_s=0)
sleep_until(end_s)
cluster.check_shares('after the end', {})
cluster.check_equal('orders', cluster.http.get_status(0).get('group_orders'), None)
report_result(bool(cluster.faults), '; '.join(cluster.faults) or 'expected and got the scheduled shares')
