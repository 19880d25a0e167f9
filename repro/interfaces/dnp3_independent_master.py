#!/usr/bin/python3
"""dscsystems' dnp3-master polls, gets unsolicited events, proposes, orders, inhibits and acts as a feeder gateway.
Expected: each step has its effect, the audit log names the master, and tshark decodes every frame without an error.
The control leaves out the restart of the gateway's controller."""
import dataclasses
import tempfile

from harness.cluster import Cluster
from harness.dnp3 import CLASS_0, EVENT_CLASSES, READ, DNP3Master
from harness.dnp3_peers import DNP3Capture, PollingMaster, operate_control
from harness.script import IS_CONTROL, report_result, require_equal
from harness.settings import MODBUS_OUTPUTS
from harness.timing import Predicate, poll_until

GATEWAY_SITE, CONTROL_ROOM, LARGE_SITE = 0, 1, 2
PROPOSAL, ORDER, RELEASE, LOAD_BASE, INHIBIT_BASE, POSITION_BASE = 0, 1, 0, 1000, 2000, 3000
OTHER_VARIATIONS = bytes.fromhex('020107 02 200207 01 200307 01 200407 01 200507 01 200707 01 1e0206 1e0506 280106 280206 280306')
LAST_READ = bytes.fromhex('3c0406 3c0406')


def require_soon(description: str, predicate: Predicate) -> None:
    require_equal(description, poll_until(predicate, 20), True)


def require_success(i: int, *arguments: object) -> None:
    require_equal(f'result of {arguments}', operate_control(i, *arguments), 'SUCCESS')


def require_commands(*expected: str) -> None:
    names = {('ON', 'OFF'): 'open', ('OFF', 'ON'): 'close', ('OFF', 'OFF'): 'none'}

    def list_commands() -> tuple[str, ...]:
        inputs = gateway.read_points('Binary')
        return tuple(names.get((inputs.get(index, ''), inputs.get(index + 1, '')), '') for index in (1000, 1002))

    require_soon(f'the gateway has the commands {expected}', lambda: list_commands() == expected)


def require_shed(kilowatts: int) -> None:
    require_soon(f'shed_kw is {kilowatts}', lambda: cluster.http.get_json(CONTROL_ROOM, '/v1/fleet')['shed_kw'] == kilowatts)


def report_closed_feeders() -> None:
    for point, kilowatts in enumerate((74000, 51000)):
        require_success(GATEWAY_SITE, 'close', POSITION_BASE + point)
        require_success(GATEWAY_SITE, 'analog', LOAD_BASE + point, kilowatts)


with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write(f'site,feeder,nominal_kw,priority\ncontroller-{GATEWAY_SITE},Quarry,80000,1\ncontroller-{GATEWAY_SITE},Mill,50000,2\n')
    table.writelines(f'controller-{LARGE_SITE},feeder-{point},1000,exempt\n' for point in range(250))
    table.flush()
    cluster = Cluster(5, 1, ['--feeders', table.name, '--breaker-timeout', '10s'], clients=dataclasses.replace(MODBUS_OUTPUTS, has_dnp3=True))
cluster.node_flags = ['--dnp3-operators', '127.0.0.1']
capture = DNP3Capture(cluster)
cluster.start_nodes([CONTROL_ROOM], flags=['--dnp3-event-group', '127.0.0.1'])
cluster.start_nodes(cluster.list_others([CONTROL_ROOM]))
cluster.wait_for_output(0)
gateway = PollingMaster(cluster, GATEWAY_SITE, unsolicited=True, poll='1h')
display = PollingMaster(cluster, LARGE_SITE, poll='200ms', link_confirms=True)
require_soon('the display has all binary inputs', lambda: len(display.read_points('Binary')) == 11 + 3 * 250 + 1)
report_closed_feeders()
require_commands('close', 'close')

require_success(CONTROL_ROOM, 'analog', PROPOSAL, 70000)
require_commands('open', 'close')
require_success(GATEWAY_SITE, 'trip', POSITION_BASE)
require_shed(74000)
require_soon('the display has the output', lambda: display.read_points('Analog').get(0) == '70000')
require_success(CONTROL_ROOM, 'analog', ORDER, 120000)
require_commands('open', 'open')
require_success(GATEWAY_SITE, 'analog', POSITION_BASE + 1, 1)
require_shed(125000)
require_equal('a proposal above the cap is out of range', 'OUT_OF_RANGE' in operate_control(CONTROL_ROOM, 'analog', PROPOSAL, 2e8), True)
require_success(CONTROL_ROOM, 'latch-on', RELEASE)
require_commands('close', 'close')
report_closed_feeders()
require_shed(0)
require_equal('events of the gateway', gateway.list_output_events_kw(), [0, 70000, 120000, 0])
require_soon('the gateway counts unsolicited responses', lambda: int(gateway.get_json('/status')[0]['unsolicited']) > 3)

late_master = PollingMaster(cluster, CONTROL_ROOM)
require_soon('a master of a group gets the earlier events', lambda: late_master.read_points('Analog'))
require_equal('events of the group', late_master.list_output_events_kw(), [0, 70000, 120000, 0])

if not IS_CONTROL:
    cluster.kill_nodes([GATEWAY_SITE])
    cluster.start_nodes([GATEWAY_SITE])
    cluster.wait_for_output(0)
require_success(GATEWAY_SITE, 'latch-on', INHIBIT_BASE + 1)
require_commands('close', 'none')
require_soon('the gateway has the inhibit', lambda: gateway.read_points('Binary').get(INHIBIT_BASE + 1) == 'ON')

entries = cluster.http.get_json(CONTROL_ROOM, '/v1/audit?commands=true')['entries']
require_equal('audited commands', [(entry['interface'], entry['action']) for entry in entries if entry['outcome'] == 'decided'],
              [('dnp3', 'order'), ('dnp3', 'release')])
reader = DNP3Master(LARGE_SITE)
reader.run_request(READ, OTHER_VARIATIONS + EVENT_CLASSES + CLASS_0)
reader.run_request(READ, LAST_READ)
capture.wait_for_bytes(LAST_READ)
objects = {int(text, 16) for line in capture.list_fields('dnp3.al.func >= 129', 'dnp3.al.obj') for text in line.split(',') if text}
expected_objects = {0x0102, 0x0201, 0x0202, 0x0A02, 0x0C01, 0x1E01, 0x1E02, 0x1E05, 0x2001, 0x2002, 0x2003, 0x2004, 0x2005, 0x2007,
                    0x2801, 0x2802, 0x2803, 0x2903}
require_equal('objects that tshark has not seen', expected_objects - objects, set())
errors, packet_count = capture.list_errors(), len(capture.list_fields('dnp3', 'frame.number'))
report_result(errors, f'tshark found errors in {len(errors)} of {packet_count} DNP3 packets: {errors[:3]}')
