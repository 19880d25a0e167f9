#!/usr/bin/python3
"""The only Modbus master of a controller has a lossless path with a round trip of 1.2 s, and a timeout of 5 s.

It proposes 20,000 kW, closes its connection, and later proposes 50,000 kW. After exception 6 it reconnects and repeats.
Expected: an output of 50,000 kW. --control has a round trip of 0.6 s.
"""
import socket
import time

from harness.cluster import Cluster
from harness.modbus import CONFIRMED, write_on_connection
from harness.reflector import LOCAL_HOST, PEER_HOST, start_reflector
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY, MODBUS_PORT

ROUND_TRIP_S = 0.6 if IS_CONTROL else 1.2
FIRST_KW, SECOND_KW, ATTEMPT_COUNT = 20000, 50000, 5


def write_proposal(kilowatts: int) -> list[int]:
    """Return the result of each attempt. Each has a new connection, which opens 1 s after the previous one has closed."""
    results: list[int] = []
    while CONFIRMED not in results and len(results) < ATTEMPT_COUNT:
        with socket.create_connection((PEER_HOST, MODBUS_PORT), 5) as connection:
            results.append(write_on_connection(connection, kilowatts))
        time.sleep(1)
    return results


start_reflector(ROUND_TRIP_S)
cluster = Cluster(5, 1, clients=HTTP_ONLY)
cluster.start_nodes([0], flags=['--modbus-listen', f'{LOCAL_HOST}:{MODBUS_PORT}', '--modbus-allow', PEER_HOST, '--modbus-response-timeout', '3s'])
cluster.start_nodes(cluster.list_others([0]))
cluster.wait_for_output(0)
write_proposal(FIRST_KW)
cluster.wait_for_output(FIRST_KW)
results = write_proposal(SECOND_KW)
output_kw = cluster.http.get_output_kw(1)
report_result(output_kw != SECOND_KW, f'round_trip_s={ROUND_TRIP_S}: expected {SECOND_KW} kW, got {output_kw} kW after the results {results}')
