#!/usr/bin/python3
"""Under restore_only_on_release, 50,000 kW wait for a release. After a clean stop, `config offline` turns that key off. The acceptors' disks are
replaced before the start, and the operator runs `resume`. A relay writes its usual 0 kW.
Expected (P16, N79; docs/policy.md: "load that was waiting for a release keeps waiting for it"): the output stays.

Usage: BINARY [--control]. The control keeps the disks."""
import time

from harness.scenarios.recovery import start_and_resume, start_with_load_awaiting_release
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster, edited_path = start_with_load_awaiting_release(9, relay_site=6)
cluster.stop_nodes()
cluster.cli.apply_offline(0, edited_path)
start_and_resume(cluster, 8, keeps_disks=IS_CONTROL)
wait_until(lambda: cluster.http.get_status(8).get('armed'))
time.sleep(8)
report_result(cluster.http.get_output_kw(8) != 50000, cluster.http.format_status(8) + ' without a release (expected output_kw=50000)')
