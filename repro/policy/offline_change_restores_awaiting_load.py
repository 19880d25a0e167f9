#!/usr/bin/python3
"""Under restore_only_on_release, 50,000 kW wait for a release, and the relay of site 6 writes 0 kW every second. The controllers are stopped, site 6 first.
`config offline` turns restore_only_on_release off.
Expected (P16; CHANGELOG: "Turning off restore_only_on_release while proposals stand no longer restores the load that waits for a release"): the output stays.

Usage: BINARY [--control]. The control stops site 6 last."""
import time

from harness.scenarios.recovery import start_with_load_awaiting_release
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

cluster, edited_path = start_with_load_awaiting_release(7, relay_site=6)
cluster.stop_nodes(cluster.list_others([6]) if IS_CONTROL else [6])
time.sleep(1)
cluster.stop_nodes()
cluster.cli.apply_offline(0, edited_path)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.http.get_status(6).get('armed'))
time.sleep(6)
report_result(cluster.http.get_output_kw(0) != 50000, cluster.http.format_status(0) + ' without a release (expected output_kw=50000)')
