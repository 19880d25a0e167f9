#!/usr/bin/python3
"""A site's only master writes 30,000 kW cyclically. The site is cut off for 1.5 s, in which an operator releases. After the
repair, the output returns to 30,000 kW, and the site crashes at once. It restarts with its disk, and its master writes 0 kW.

Expected: the output falls to 0 kW, because the only source that had a hold has written again. --control crashes 2 s later.
"""
import contextlib
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import poll_until, sleep_until_offset, start_thread

HOLD_KW = 30000
cluster = Cluster(7, 1)
site = cluster.list_others(cluster.committee)[-1]
written_kw: int | None = 0


def write_cyclically() -> None:
    while True:
        if written_kw is not None:
            with contextlib.suppress(OSError):
                cluster.modbus.write_proposal(site, written_kw)
        time.sleep(0.05)


def has_hold_as_output() -> bool:
    return all((cluster.modbus.read_output(i) or [0])[0] == HOLD_KW for i in (site, 0))


firewall.create_table()
cluster.start_and_wait_for_output(0)
start_thread(write_cyclically)
for attempt in range(get_option('attempts', 4)):
    written_kw = HOLD_KW
    cluster.wait_for_output(HOLD_KW)
    time.sleep(1)
    sleep_until_offset(200)
    firewall.isolate_nodes([site])
    cluster.cli.run_with_address(0, 'release')
    time.sleep(1.5)
    firewall.clear_rules()
    assert poll_until(has_hold_as_output, 5, 0.02), f'expected {HOLD_KW} kW after the repair'
    time.sleep(2 if IS_CONTROL else 0)
    cluster.kill_nodes([site])
    written_kw = None
    time.sleep(1)
    cluster.start_nodes([site])
    time.sleep(2.5)
    written_kw = 0
    if not poll_until(lambda: cluster.has_output(0), 20):
        report_result(True, f'attempt {attempt}: expected 0 kW, got {cluster.modbus.read_output(0)} '
                      f'with bounds={cluster.http.get_status(0).get("bounds")}')
report_result(False, 'the output fell to 0 kW in each attempt')
