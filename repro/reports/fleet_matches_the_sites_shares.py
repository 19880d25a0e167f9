#!/usr/bin/python3
"""Of 9 sites with 100 MW each, one is cut off, one enters maintenance and one restarts with a clock that is 100 ms ahead, all during an
order of 90 MW. The order then rises to 450 MW, and is released.
Expected: the fleet view names the three states, counts as shed only what sites show over Modbus, and has no figure at the cut-off site.

Usage: BINARY [--control]. The control has no faults."""
import json
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result

CUT_OFF_SITE, MAINTAINED_SITE, FENCED_SITE = 6, 7, 8


def check_fleet(output_kw: int) -> list[str]:
    """Return the differences between controller 0's view and the sites' own registers."""
    cluster.wait_for_output(output_kw, range(6))
    time.sleep(1)
    fleet = json.loads(cluster.cli.run_with_id(0, 'fleet', '--sites', 'all', '--json').stdout)
    print(cluster.cli.run_with_id(0, 'fleet', '--sites', 'all').stdout)
    states = ['live'] * 6 + (['live'] * 3 if IS_CONTROL else ['down', 'maintenance', 'fenced'])
    errors = []
    for site, state in zip(fleet['sites'], states, strict=True):
        share_kw = cluster.modbus.read_share_kw(site['id'])
        is_correct = site.get('share_unknown') if state == 'fenced' else site['shed_kw'] + site['stranded_kw'] == share_kw
        if site['state'] != state or not is_correct:
            errors.append(f'site={site}, expected state={state} and share_kw={share_kw}')
    if fleet['shed_kw'] + fleet['shortfall_kw'] != output_kw:
        errors.append(f"shed_kw={fleet['shed_kw']} and shortfall_kw={fleet['shortfall_kw']}, expected a sum of {output_kw}")
    return errors


cluster = Cluster(9, 3, ['--sheddable-kw', '100000'])
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_id(0, 'order', 90000)
cluster.wait_for_output(90000)
time.sleep(3)
if not IS_CONTROL:
    cluster.cli.run_with_id(MAINTAINED_SITE, 'maintenance', 'on')
    firewall.isolate_nodes([CUT_OFF_SITE])
    cluster.stop_nodes([FENCED_SITE])
    cluster.start_nodes([FENCED_SITE], clock_offset_s=0.1)
    time.sleep(8)
cluster.cli.run_with_id(0, 'order', 450000)
errors = check_fleet(450000)
cluster.cli.run_with_id(0, 'release')
errors += check_fleet(0)
if not IS_CONTROL and (cut_off_view := cluster.http.get_json(CUT_OFF_SITE, '/v1/fleet'))['shed_kw'] is not None:
    errors.append(f'view of the cut-off site={cut_off_view}, expected no figures')
report_result(bool(errors), f'errors={errors}')
