#!/usr/bin/python3
# Upgrades from: 55b1d67d
"""A cluster of the old release has `command_sites`, feeders, a link class and a removed site. After the upgrade, a site
outside the list gives an order, and replaces its key. Expected: only the replacement succeeds.

Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too."""
import re
import tempfile

from harness.cluster import Cluster
from harness.cluster_file import TextEdit
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

SITE, COMMAND_SITE, REMOVED_SITE = 4, 0, 6
SETTINGS = f'command_sites: [1, {COMMAND_SITE}]\nlink_classes: {{LTE: {{delay_ms: 7.3, loss_percent: 0.15}}}}\n'

with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write('site,feeder,nominal_kw,priority\n' + ''.join(f'controller-{i},feeder,5000,1\n' for i in range(REMOVED_SITE)))
    table.flush()
    cluster = Cluster(7, 1, ['--feeders', table.name], BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)


def apply_edit(edit_text: TextEdit) -> None:
    cluster.cli.run_with_address(COMMAND_SITE, 'config', 'apply', cluster.cli.write_edit(COMMAND_SITE, edit_text))


apply_edit(lambda text: re.sub(rf'(\{{id: ({SITE}|{REMOVED_SITE}),)', r'\1 link: LTE,', text) + SETTINGS)
apply_edit(lambda text: re.sub(rf'(\{{id: {REMOVED_SITE},)', r'\1 removed: true,', text))
cluster.stop_nodes()
cluster.binary = BINARY
members = cluster.list_others([REMOVED_SITE])
cluster.start_nodes(members)
cluster.wait_for_output(0, members)
order = cluster.cli.run_with_address(SITE, 'order', 5000, check=False)
replacement = cluster.cli.run_with_id(SITE, 'key', 'replace', check=False)
report_result('command_sites' not in order.text or replacement.exit_status != 0,
              f'expected a refused order and a new key, got {order.text!r} and {replacement.text!r}')
