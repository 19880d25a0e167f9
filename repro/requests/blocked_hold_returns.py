#!/usr/bin/python3
"""An operator ends the holds of four dead sites with block, and unblocks them. They restart over an hour later, at different offsets in a slot.
Expected: the holds stay ended, so the output returns to 0 kW after the next emergency (docs/policy.md#commands).

To skip the hour, all controllers are stopped and restarted with their wall clocks 61 minutes ahead.
--control uses 59 minutes. --real-time waits instead, and neither stops the others nor offsets a clock."""
from harness import *

cluster = Cluster(16, 4)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
dead_sites = [12, 13, 14, 15]
relay_site, observer = cluster.list_others(dead_sites)[:2]
assert cluster.write_proposal(relay_site, 0) == 0
for site in dead_sites:
    assert cluster.write_proposal_with_retries(site, 80000) == 0
cluster.wait_for_output(80000)
time.sleep(2)
cluster.kill_nodes(dead_sites)
time.sleep(2)
for command in ('block', 'unblock'):
    for site in dead_sites:
        assert cluster.run_cli(observer, command, site)[0] == 0
    cluster.wait_for_output(0)
time.sleep(1)

absence_s = (59 if IS_CONTROL else 61) * 60
if '--real-time' in sys.argv:
    time.sleep(absence_s)
else:
    cluster.kill_nodes(cluster.list_others(dead_sites))
    cluster.clock_offset_s = absence_s
    cluster.start_nodes(cluster.list_others(dead_sites))
    cluster.wait_for_output(0)
    time.sleep(5)
for index, site in enumerate(dead_sites):
    sleep_until_offset(index * 60)
    cluster.start_nodes([site])
    cluster.wait_for_output(0)
    time.sleep(3)

assert cluster.write_proposal_with_retries(relay_site, 50000) == 0
cluster.wait_for_output(50000)
time.sleep(1)
assert cluster.write_proposal(relay_site, 0) == 0
time.sleep(15)
summary = cluster.get_summary(observer)
print(f'dead_sites={dead_sites}', summary)
report_result(summary['output_kw'] != 0, f'15 s after the only request fell to 0 kW: expected output_kw=0, got output_kw={summary["output_kw"]} holds={summary["holds"]}')
