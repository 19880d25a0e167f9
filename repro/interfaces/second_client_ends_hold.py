#!/usr/bin/python3
"""At each of four sites a Modbus master holds a value, and a second master writes 0 kW: while the site runs, and after
it has restarted with an empty disk. Two sites have no setting, one admits a network, and one names its master.
Expected: no hold ends until its own master lowers it. Where the settings do not identify it, that also takes
`release --absent`. The control has no second master."""
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

HOSTS, OBSERVER, SWAPPED_SITE = ['127.0.0.1', '127.0.0.2'], 0, 1
NETWORK_FLAGS = ['--modbus-allow', '127.0.0.0/24']
FLAGS_BY_SITE = {SWAPPED_SITE: [], 2: [], 3: NETWORK_FLAGS, 4: NETWORK_FLAGS + ['--modbus-source', f'modbus={HOSTS[0]}']}
cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
for site in cluster.ids:
    cluster.start_nodes([site], flags=FLAGS_BY_SITE.get(site, []))
cluster.wait_for_output(0)


def require_hold(site: int, kilowatts: int, host: str) -> None:
    code = None if IS_CONTROL else cluster.modbus.write_proposal(site, 0, host)
    outputs = {output.kilowatts for _, output in cluster.modbus.trace_output(OBSERVER, 1.5) if output}
    if outputs != {kilowatts}:
        report_result(True, f'site={site} host={host} code={code}: expected {kilowatts} kW, got {outputs}')


for site, flags in FLAGS_BY_SITE.items():
    kilowatts = 1000 * site
    owner_host, other_host = reversed(HOSTS) if site == SWAPPED_SITE else HOSTS
    cluster.modbus.write_confirmed_proposal(site, kilowatts, owner_host, timeout_s=20)
    cluster.wait_for_output(kilowatts)
    require_hold(site, kilowatts, other_host)
    assert IS_CONTROL or f'the source modbus belongs to {owner_host}' in cluster.read_log(site), 'the refusal is not logged'
    cluster.kill_nodes([site])
    cluster.disks.erase_data([site])
    cluster.start_nodes([site], flags=flags)
    cluster.wait_for_output(kilowatts)
    require_hold(site, kilowatts, other_host)
    bounds = [(bound['site']['id'], bound['cause']) for bound in cluster.http.get_status(OBSERVER)['bounds']]
    assert bounds == [(site, 'restarted')], f'bounds={bounds}, expected the restarted site {site}'
    if flags == NETWORK_FLAGS or site == SWAPPED_SITE:
        cluster.cli.run_with_address(OBSERVER, 'release', '--absent')
    else:
        cluster.modbus.write_proposal(site, 0)
    cluster.wait_for_output(0)
report_result(False, 'no master ended the hold of another')
