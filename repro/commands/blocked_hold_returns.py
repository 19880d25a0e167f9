#!/usr/bin/python3
"""An operator ends the holds of four dead sites with block, and unblocks them. They restart over an hour later, at different offsets in a slot.
Expected: the holds stay ended, so the output returns to 0 kW after the next emergency (docs/policy.md#commands).

To skip the hour, all controllers are stopped and restarted with their wall clocks 61 minutes ahead.
--control uses 59 minutes. --real-time waits instead, and neither stops the others nor offsets a clock."""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.holds import report_output
from harness.script import IS_CONTROL
from harness.timing import sleep_until_offset

cluster = Cluster(16, 4)
cluster.start_and_wait_for_output(0)
dead_sites = [12, 13, 14, 15]
relay_site, observer = cluster.list_others(dead_sites)[:2]
assert cluster.modbus.write_proposal(relay_site, 0) == 0
for site in dead_sites:
    assert cluster.modbus.write_proposal_with_retries(site, 80000) == 0
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes(dead_sites)
time.sleep(2)
for command in ('block', 'unblock'):
    for site in dead_sites:
        cluster.cli.run_with_address(observer, command, site)
    cluster.wait_for_output(0)
time.sleep(1)

absence_s = (59 if IS_CONTROL else 61) * 60
clock_offset_s = 0 if '--real-time' in sys.argv else absence_s
if not clock_offset_s:
    time.sleep(absence_s)
else:
    cluster.kill_nodes(cluster.list_others(dead_sites))
    cluster.start_nodes(cluster.list_others(dead_sites), clock_offset_s=clock_offset_s)
    cluster.wait_for_output(0)
    time.sleep(5)
for index, site in enumerate(dead_sites):
    sleep_until_offset(index * 60)
    cluster.start_nodes([site], clock_offset_s=clock_offset_s)
    cluster.wait_for_output(0)
    time.sleep(3)

assert cluster.modbus.write_proposal_with_retries(relay_site, 50000) == 0
cluster.wait_for_output(50000)
time.sleep(1)
assert cluster.modbus.write_proposal(relay_site, 0) == 0
time.sleep(15)
report_output(cluster, observer, 0, '15 s after the only request fell to 0 kW')
