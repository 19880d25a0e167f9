#!/usr/bin/python3
"""Three sites are down, so slots are decided but not applied. Site 8 reports them, and all stop cleanly. The acceptors' disks are replaced,
and all hosts boot with clocks 25 s behind, as in N57. The operator runs `resume`, which waits for the clock.
Expected (N57: "the read does not finish before the clock has passed that state"; B18): no slot that site 8 has stored gets a second outcome.

Usage: BINARY [--control] [--late]. The control has correct clocks. With --late, `resume` runs after the clocks have passed all stored slots."""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import wait_for_resume_advice
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.modbus.start_cyclic_writes({8: 60000})
cluster.wait_for_output(60000)
cluster.kill_nodes([5, 6, 7])
first_slot = get_slot()
time.sleep(6)
path = f'/v1/slots?from={first_slot}&to={get_slot() - 2}'
reported = {row['slot'] for row in cluster.http.get_json(8, path)['slots'] if row['state'] == 'decided'}
cluster.stop_nodes()
cluster.disks.erase_data(cluster.committee)
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else -25)
wait_for_resume_advice(cluster, 0)
time.sleep(27 if '--late' in sys.argv else 0)
cluster.cli.run_with_id(0, 'resume', check=False)
wait_until(lambda: cluster.http.get_status(0).get('armed'), 40)
time.sleep(10)
refused = {row['slot'] for row in cluster.http.get_json(0, path)['slots'] if row['state'] == 'refused'}
conflict_count = cluster.read_log(8).count('conflicting decision')
print(cluster.http.format_status(8))
report_result(reported & refused or conflict_count, f'{len(reported & refused)} of {len(reported)} decided slots are refused at controller 0, and site 8 logs {conflict_count} conflicts (expected none)')
