#!/usr/bin/python3
"""All sites shed 70,000 kW for 3 s, and restore it. Later, one site is paused for 50 ms across a slot boundary, and its wall clock steps back into that event meanwhile.
The clock is corrected 2 s later. The fault depends on the timing, so it is injected at up to 12 sites in turn.
Expected (O18, O20, R4): the report on the event still says that each site took its share.

Usage: BINARY [--control]. The control pauses without a step."""
import signal
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, sleep_until_offset
from harness.wall_clock import attach_wall_clock

cluster = Cluster(17, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
clocks = {site: attach_wall_clock(cluster.processes[site]) for site in cluster.list_others(cluster.committee)}
cluster.modbus.write_confirmed_proposal(0, 70000)
cluster.wait_for_output(70000)
event_time, first_slot = time.time(), get_slot() + 1
time.sleep(3)
last_slot = get_slot() - 1
cluster.modbus.write_confirmed_proposal(0, 0)
cluster.wait_for_output(0)


def read_untaken_kw():
    return max(period['untaken_kw'] or 0 for period in cluster.cli.read_report(first_slot, last_slot)[1]['outputs'])


assert read_untaken_kw() == 0
for attempt, (site, clock) in enumerate(clocks.items(), 1):
    time.sleep(1.5)
    sleep_until_offset(235)
    cluster.signal_nodes([site], signal.SIGSTOP)
    time.sleep(0.05)
    clock.set_offset(0 if IS_CONTROL else round(event_time - time.time()))
    cluster.signal_nodes([site], signal.SIGCONT)
    time.sleep(2)
    clock.set_offset(0)
    cluster.wait_for_output(0)
    if untaken_kw := read_untaken_kw():
        print(cluster.http.get_json(site, f'/v1/history?from={first_slot - 8}&to={last_slot}')['outputs'][-3:])
        break
report_result(untaken_kw, f'untaken_kw={untaken_kw} after attempt {attempt} (expected 0, as before the step)')
