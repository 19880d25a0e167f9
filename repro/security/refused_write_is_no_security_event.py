#!/usr/bin/python3
"""Clients send writes that are refused before their handler: IEC 104 commands with an unknown object address or type, and HTTP
orders with another controller's identity (421), another method (405) or a large body (400). Expected (docs/security.md): each
is a security event. --control sends writes that their handlers refuse."""
import time

from harness.cluster import Cluster
from harness.iec104 import IEC104Master
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

SITE = 0
cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)


def send_order(method: str = 'PUT', value: object = 10, identity: str = '') -> bool:
    headers = {'Gridpact-Controller': identity} if identity else {}
    return cluster.http.send_request(SITE, method, '/v1/order', {'setpoint_kw': value}, headers=headers).status == 200


def send_command(type_id: int, object_address: int, element: bytes) -> bool:
    return IEC104Master(SITE).send_command(type_id, object_address, element)


writes = {
    'invalid order': lambda: send_order(value=-1),
    'release of no operator': lambda: send_command(45, 2100, b'\x81'),
} if IS_CONTROL else {
    'unknown object address': lambda: send_command(45, 2999, b'\x81'),
    'unknown type': lambda: send_command(48, 2000, bytes(3)),
    'other identity': lambda: send_order(identity='other/9'),
    'other method': lambda: send_order(method='POST'),
    'large body': lambda: send_order(value='a' * 2000),
}
unlogged = []
for name, send_write in writes.items():
    log_offset = len(cluster.read_log(SITE))
    assert not send_write(), f'write={name!r} was accepted, expected a refusal'
    time.sleep(0.5)
    if 'security_event=' not in cluster.read_log(SITE)[log_offset:]:
        unlogged.append(name)
report_result(unlogged, f'refused writes without a security event: {unlogged}, expected none')
