#!/usr/bin/python3
"""Of 9 sites with 100 MW each, one is cut off, one enters maintenance and one restarts with a clock that is 100 ms ahead, all during an
order of 90 MW. The order then rises to 450 MW, and is released.
Expected: the fleet view names the three states, counts as shed only what sites show over Modbus, and has no figure at the cut-off site.

Usage: BINARY [--control]. The control has no faults."""
from operator_harness import *

CUT_OFF_SITE, MAINTAINED_SITE, FENCED_SITE = 6, 7, 8


def read_share(i: int) -> int:
    return struct.unpack('>I', cluster.send_modbus(i, struct.pack('>BHH', 4, 12, 2))[2:])[0]


def check_fleet(output_kw: int) -> list[str]:
    """Return the differences between controller 0's view and the sites' own registers."""
    cluster.wait_for_output(output_kw, range(6))
    time.sleep(1)
    fleet = json.loads(cluster.run_client(0, 'fleet', '--sites', 'all', '--json').stdout)
    print(cluster.run_client(0, 'fleet', '--sites', 'all').stdout)
    states = ['live'] * 6 + (['live'] * 3 if IS_CONTROL else ['down', 'maintenance', 'fenced'])
    errors = []
    for site, state in zip(fleet['sites'], states, strict=True):
        share_kw = read_share(site['id'])
        is_correct = site.get('share_unknown') if state == 'fenced' else site['shed_kw'] + site['stranded_kw'] == share_kw
        if site['state'] != state or not is_correct:
            errors.append(f'site={site}, expected state={state} and share_kw={share_kw}')
    if fleet['shed_kw'] + fleet['shortfall_kw'] != output_kw:
        errors.append(f"shed_kw={fleet['shed_kw']} and shortfall_kw={fleet['shortfall_kw']}, expected a sum of {output_kw}")
    return errors


cluster = OperatorCluster(9, 3, ['--sheddable-kw', '100000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.run_client(0, 'order', 90000)
cluster.wait_for_output(90000)
time.sleep(3)
if not IS_CONTROL:
    cluster.run_client(MAINTAINED_SITE, 'maintenance', 'on')
    cluster.isolate_nodes([CUT_OFF_SITE])
    cluster.stop_nodes([FENCED_SITE])
    cluster.start_nodes([FENCED_SITE], 0.1)
    time.sleep(8)
cluster.run_client(0, 'order', 450000)
errors = check_fleet(450000)
cluster.run_client(0, 'release')
errors += check_fleet(0)
if not IS_CONTROL and (cut_off_view := cluster.get_json(CUT_OFF_SITE, '/v1/fleet'))['shed_kw'] is not None:
    errors.append(f'view of the cut-off site={cut_off_view}, expected no figures')
report_result(bool(errors), f'errors={errors}')
