#!/usr/bin/python3
"""An operator works at sites behind NAT: inhibits, the fleet's feeders, a new key, an empty disk and conversions.

Expected: each step works as at a core site, and the status names a hub that a firewall blocks, instead of blaming loss.
--control does not block the hub.
"""
import re
import shutil
import time

from harness.grid import Feeder
from harness.script import IS_CONTROL, report_result, require_equal, run_program
from harness.spokes import CORE, SpokeGrid, format_address
from harness.timing import poll_until

SIZE, CORE_COUNT, SITE, OTHER_SITE, FEEDER_KW = 12, 7, 11, 10, 1000
grid = SpokeGrid(SIZE, CORE_COUNT, 3, 1, [Feeder(site, FEEDER_KW) for site in range(CORE_COUNT, SIZE)])
cluster, inhibited = grid.cluster, grid.list_site_feeders(SITE)[0]


def require_outputs(step, kilowatts):
    poll_until(lambda: not grid.list_sites_without_output(kilowatts), 20)
    require_equal(f'{step}: sites without a valid output', grid.list_sites_without_output(kilowatts), [])


def apply_edit(step, edit_text):
    with grid.enter_site(OTHER_SITE):
        cluster.cli.apply_edit(OTHER_SITE, edit_text)
    require_outputs(step, 0)


def get_hubs(site):
    """Return the configured hubs of site."""
    cells = re.findall(r'hubs: \[(\d+), (\d+)], edges: \[(.*)]', grid.run_command(OTHER_SITE, 'config', 'show'))
    return next([int(first), int(second)] for first, second, edges in cells if str(site) in edges.split(', '))


def find_active_hub():
    """Return the core site that sends most to SITE. A busy host can have moved the cell from its configured hub."""
    rules = [f'oifname fibre{SITE} ip saddr {format_address(CORE, i, 2)} counter;' for i in grid.core_ids]
    grid.install_firewall(cluster.config_path, ' '.join(rules))
    time.sleep(3)
    packet_counts = [int(count) for count in re.findall(r'packets (\d+)', run_program('nft', 'list', 'ruleset'))]
    return packet_counts.index(max(packet_counts))


grid.start_cluster()
with grid.enter_site(SITE):
    grid.set_inhibit(inhibited)
    cluster.cli.run_with_id(SITE, 'key', 'replace')
require_outputs('key replace', 0)

cluster.kill_nodes([SITE])
shutil.rmtree(cluster.get_data_directory(SITE))
cluster.write_file('cluster.yaml', grid.run_command(OTHER_SITE, 'config', 'show'))
grid.start_sites([SITE])
require_outputs('empty disk', 0)

all_kw = FEEDER_KW * len(grid.feeders)
grid.run_command(SITE, 'order', all_kw)
time.sleep(3)
require_equal('open sites', [feeder.site for feeder in grid.list_open_feeders()], list(range(CORE_COUNT, SITE)))
with grid.enter_site(OTHER_SITE):
    fleet_feeders = cluster.http.get_json(OTHER_SITE, f'/v1/fleet/feeders?zone=zone-{SITE % 3}')
require_equal(f'another edge site lists the feeder in {fleet_feeders}', inhibited.name in str(fleet_feeders), True)
grid.run_command(SITE, 'release')
require_outputs('release', 0)

hub = get_hubs(SITE)[0]
edge_class = re.search(r'link: (\w+_edge)', cluster.read_cluster_file())[1]
apply_edit('hub becomes an edge site', lambda text: re.sub(rf'({{id: {hub},.*link: )\w+', rf'\g<1>{edge_class}', text))
require_equal('the converted site is a hub', hub in get_hubs(SITE), False)
core_class = re.search(r'link: (50000\w+)', cluster.read_cluster_file())[1]
apply_edit('it becomes a core site', lambda text: re.sub(rf'({{id: {hub},.*link: )\w+', rf'\g<1>{core_class}', text))

hub = find_active_hub()
if not IS_CONTROL:
    blocking_rule = f'iifname fibre{SITE} ip daddr {format_address(CORE, hub, 2)} drop;'
    reverse_rule = blocking_rule.replace('iif', 'oif').replace('daddr', 'saddr')
    grid.install_firewall(cluster.config_path, blocking_rule + reverse_rule)
# The hub can become the standby meanwhile, which the documents allow 45 s.
is_named = poll_until(lambda: 'answers no keepalive' in str(grid.get_status(SITE)), 45)
status = grid.get_status(SITE)
report_result(is_named == IS_CONTROL or not status['live'] or 'loses more' in str(status),
              f'hub={hub} is_named={is_named} live={status["live"]} peer_problems={status["peer_problems"]}')
