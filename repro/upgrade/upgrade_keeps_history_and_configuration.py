#!/usr/bin/python3
# Upgrades from: f25f110d
"""A cluster with zones, a slow link, a second epoch, a blocked site and an ended order is upgraded by a full stop at 0 kW.

Expected: every controller has the same slots, commands, block, epoch and committee, and an acceptor_timeout_ms of 0.
The file that the old release has shown is no change. A further change and an order succeed.
Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too.
"""
import re
import time

from harness.cluster import Cluster
from harness.script import BINARY, IS_CONTROL, OLD_BINARY, report_result

BLOCKED_SITE, SLOW_SITE, ORDER_KW = 5, 3, 7000
cluster = Cluster(9, 1, ['--zones', 3], BINARY if IS_CONTROL else OLD_BINARY)
cluster.start_and_wait_for_output(0)
first_slot = cluster.http.get_status(0)['slot']
cluster.cli.apply_edit(0, lambda text: re.sub(rf'(\{{id: {SLOW_SITE},)', r'\1 link: LTE,', text) + 'link_classes: {LTE: {delay_ms: 9}}\n')
cluster.http.wait_for_stage(0, 'stable')
cluster.cli.run_with_address(0, 'block', BLOCKED_SITE)
cluster.modbus.write_confirmed_proposal(2, 3000)
cluster.cli.run_with_address(1, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
cluster.cli.run_with_address(1, 'release')
cluster.wait_for_output(0)
last_slot = cluster.http.get_status(0)['slot']
time.sleep(4)


def contains_value(actual: object, expected: object) -> bool:
    """Report whether actual equals expected, apart from the keys that only actual has."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return all(key in actual and contains_value(actual[key], value) for key, value in expected.items())
    if isinstance(actual, list) and isinstance(expected, list):
        return len(actual) == len(expected) and all(map(contains_value, actual, expected))
    return actual == expected


def describe_state(i: int) -> dict[str, object]:
    document = cluster.cli.show_document(i)
    return {
        'slots': cluster.http.list_slots(i, first_slot, last_slot),
        'audit': cluster.cli.run_with_address(i, 'audit').text,
        'blocked': cluster.http.get_status(i)['blocked'],
        'configuration': {key: value for key, value in document.items() if key != 'version'},
        'acceptor_timeout_ms': document.get('acceptor_timeout_ms', 0),
    }


before = [describe_state(i) for i in cluster.ids]
old_path = cluster.write_file('shown.yaml', cluster.cli.show_configuration(0))
cluster.stop_nodes()
cluster.binary = BINARY
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
errors = [f'controller {i}: {key}={value}, expected {before[i][key]}'
          for i in cluster.ids for key, value in describe_state(i).items() if not contains_value(value, before[i][key])]
reply = cluster.cli.run_with_address(0, 'config', 'apply', old_path).text
if 'No change' not in reply:
    errors.append(f'config apply of the old file: {reply!r}, expected no change')
cluster.cli.apply_edit(0, lambda text: text.replace('delay_ms: 9', 'delay_ms: 8'))
cluster.cli.run_with_address(1, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
report_result(errors, '; '.join(errors[:2]) or f'kept {last_slot - first_slot + 1} slots at each controller')
