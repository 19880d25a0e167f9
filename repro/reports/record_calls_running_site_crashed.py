#!/usr/bin/python3
"""Every disk write of site 6 fails for 50 s (RLIMIT_FSIZE=0). It keeps running, and from second 40 on shows a valid 70,000 kW like all others. Then it is restarted with a working disk.
Expected (O18, O20, docs/record.md): the report calls its share taken or unconfirmed. "Without a record ... it is untaken if the site was counted out, and otherwise unconfirmed."

Usage: BINARY [--control]. In the control the disk works."""
import resource
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

SITE = 6
cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
time.sleep(2)
if not IS_CONTROL:
    resource.prlimit(cluster.processes[SITE].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
time.sleep(40)
cluster.modbus.write_confirmed_proposal(0, 70000)
cluster.wait_for_output(70000)
first_slot = get_slot() + 2
observed_kw = {output.kilowatts for _, output in cluster.modbus.trace_output(SITE, 8) if output}
last_slot = get_slot() - 2
assert observed_kw == {70000}
time.sleep(2)
cluster.stop_nodes([SITE])
cluster.start_nodes([SITE])
cluster.wait_for_output(70000)
time.sleep(3)
result, report = cluster.cli.read_report(first_slot, last_slot)
print(result.stdout)
untaken_kw, site = max(period['untaken_kw'] or 0 for period in report['outputs']), report['sites'][SITE]
report_result(untaken_kw > 0, f"untaken_kw={untaken_kw} stopped_slots={site['stopped_slots']} counted_out_slots={site['counted_out_slots']} exit_status={result.exit_status}, "
              f'while Modbus reads of the site returned {observed_kw} (expected untaken_kw=0)')
