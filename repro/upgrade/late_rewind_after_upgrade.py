#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead. Site 4 has a hold of 40,000 kW. The cluster is rewound by bdbd3e2 while site 3 is down, the relay returns to 0 kW,
and the cluster is upgraded. Site 4 then has a confirmed hold of 70,000 kW, and crashes. Site 3 returns: it gets `rewind apply` ("also weeks or several
rewinds later") from the installed, new binary, and starts. Another relay writes its usual 0 kW.
Expected (P3, P4, O11): the output stays at 70,000 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, bdbd3e2 runs the late `rewind apply`."""
import time

from harness.scenarios.recovery import upgrade_after_rewind
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

LATE_SITE, OWNER = 3, 4
cluster = upgrade_after_rewind(LATE_SITE, OWNER, is_late_site_rewound=False)
cluster.kill_nodes([OWNER])
cluster.binary = OLD_BINARY if IS_CONTROL else BINARY
cluster.cli.apply_rewind(LATE_SITE)
cluster.binary = BINARY
cluster.start_nodes([LATE_SITE, OWNER])
cluster.modbus.start_cyclic_writes({0: 0})
time.sleep(8)
output_kw = cluster.http.get_output_kw(0)
print('after the return:', cluster.http.format_status(0))
cluster.cli.run_with_id(0, 'release')
cluster.wait_for_output(0)
cluster.modbus.write_confirmed_proposal(1, 90000)
cluster.wait_for_output(90000)
cluster.modbus.write_confirmed_proposal(1, 0)
time.sleep(5)
print('after a release and another event:', cluster.http.format_status(0))
actual = output_kw, cluster.http.get_output_kw(0)
report_result(actual != (70000, 0), f'output_kw after the return, and after a release and another event: {actual} (expected (70000, 0))')
