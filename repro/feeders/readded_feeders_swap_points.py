#!/usr/bin/python3
"""The feeder table has no column `point`, as in docs/feeders.md. Site 0 has Quarry at point 0. A later table adds the
exempt Hospital above it, which gets point 1. An operator then applies a table that omits site 0 by mistake, and
corrects that by applying the complete table again. 25,000 kW are ordered.

Expected (D13, "A feeder keeps its point when the table changes"): both feeders keep their
points, so the Modbus register of Hospital's breaker never reads `open`. --control omits the incomplete table.
"""
import pathlib
import struct
import tempfile
import time

from harness.cluster import Cluster
from harness.feeders import COMMAND_OPEN, FEEDER_BASE_ADDRESS
from harness.modbus import READ_INPUT_REGISTERS, exchange_pdu
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

HEADER, HOSPITAL_ROW, QUARRY_ROW = 'site,feeder,nominal_kw,priority\n', 'controller-0,Hospital,1200,exempt\n', 'controller-0,Quarry,5000,1\n'
OTHER_ROWS = ''.join(f'controller-{i},main,5000,1\n' for i in range(1, 5))
with tempfile.TemporaryDirectory() as directory:
    table_path = pathlib.Path(directory, 'feeders.csv')
    table_path.write_text(HEADER + QUARRY_ROW + OTHER_ROWS)
    cluster = Cluster(5, 1, ['--feeders', table_path], clients=HTTP_OUTPUTS)


def apply_table(rows: str, *flags: object) -> int:
    """Return the exit status of `config apply`."""
    path = cluster.write_file('feeders.csv', HEADER + rows)
    return cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path, *flags, check=False).exit_status


def get_points() -> dict[str, int]:
    return {feeder['name']: feeder['point'] for feeder in cluster.http.get_json(0, '/v1/feeders')['feeders']}


cluster.start_and_wait_for_output(0)
assert apply_table(HOSPITAL_ROW + QUARRY_ROW + OTHER_ROWS) == 0, 'the table with Hospital was refused'
wired_points = get_points()
if not IS_CONTROL:
    # Both tables undo a part of the change before, which needs --base-epoch.
    assert apply_table(OTHER_ROWS, '--base-epoch', 2) == 0, 'the incomplete table was refused'
    assert apply_table(HOSPITAL_ROW + QUARRY_ROW + OTHER_ROWS, '--base-epoch', 3) == 0, 'the correction was refused'
cluster.cli.run_with_address(0, 'order', 25000)
time.sleep(1)
request = struct.pack('>BHH', READ_INPUT_REGISTERS, FEEDER_BASE_ADDRESS + wired_points['Hospital'], 1)
with cluster.modbus.open_connection(0) as connection:
    (command,) = struct.unpack('>H', exchange_pdu(connection, request)[2:])
report_result(command == COMMAND_OPEN or get_points() != wired_points,
              f'expected points={wired_points} and command=0 at the point of Hospital, '
              f'got points={get_points()} and command={command}')
