#!/usr/bin/python3
# Upgrades from: bdbd3e2
"""bdbd3e2 runs with clocks 8 h ahead, and site 4 has a hold of 40,000 kW. bdbd3e2 rewinds the cluster while site 3 is down, and the cluster is upgraded.
Site 4 then has a confirmed hold of 70,000 kW. The clocks run 9 h ahead while both sites are down, and all sites are rewound.
Another relay writes its usual 0 kW.
Expected (P3, P4, O11): the output stays at 70,000 kW.

Usage: BINARY BDBD3E2_BINARY [--control]. In the control, site 3 gets the first rewind with the others."""
import time

from harness.scenarios.recovery import upgrade_after_rewind
from harness.script import IS_CONTROL, report_result

LATE_SITE, OWNER = 3, 4
cluster = upgrade_after_rewind(LATE_SITE, OWNER, is_late_site_rewound=IS_CONTROL)
cluster.stop_nodes()
cluster.start_nodes(cluster.list_others([LATE_SITE, OWNER]), clock_offset_s=9 * 3600)
cluster.wait_for_output(70000)
cluster.stop_nodes()
cluster.cli.rewind_directories()
cluster.start_nodes(cluster.ids)
cluster.modbus.start_cyclic_writes({0: 0})
time.sleep(10)
report_result(cluster.http.get_output_kw(0) != 70000, cluster.http.format_status(0) + ' (expected output_kw=70000)')
