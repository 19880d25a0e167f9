"""An IEC 104 master of a control room, and nginx as a proxy of the HTTP API."""
import calendar
import contextlib
import pathlib
import re
import socket
import struct
import subprocess
import time
from typing import NamedTuple

from harness.cli import CommandResult
from harness.cluster import Cluster
from harness.iec104 import (ACTIVATION_TERMINATION, FLOAT_TYPES, NEGATIVE_BIT, OBJECT_SIZES_BY_TYPE, SETPOINT_TYPE,
                            START_BYTE, TESTFR_ACT, TIME_TAGGED_SETPOINT_TYPE, IEC104Master, encode_command)
from harness.settings import API_PORT
from harness.timing import get_slot, sleep_until_offset, start_thread, wait_until

OUTPUT_ADDRESS, ORDER_ADDRESS, RELEASE_ADDRESS = 1000, 2001, 2100
SINGLE_COMMAND_TYPE, TIME_TAGGED_SINGLE_COMMAND_TYPE, INTERROGATION_TYPE = 45, 58, 100
SELECT_BIT, STATION_QUALIFIER = 0x80, 20
# The index of a proxy for CommandLine.run_with_address and HTTPClient.send_request.
PROXY_INDEX = 100


class Report(NamedTuple):
    address: int
    value: float
    quality: int
    cause: int
    # The Unix time of the time tag, or None.
    time_tag_s: float | None


def encode_time_tag(unix_time_s: float) -> bytes:
    utc = time.gmtime(unix_time_s)
    return struct.pack('<H5B', int(unix_time_s % 60 * 1000), utc.tm_min, utc.tm_hour, utc.tm_mday, utc.tm_mon, utc.tm_year % 100)


def decode_time_tag(tag: bytes) -> float:
    milliseconds, minute, hour, day, month, year = struct.unpack('<H5B', tag)
    return calendar.timegm((2000 + year, month, day & 0x1F, hour & 0x1F, minute & 0x3F, 0)) + int(milliseconds) / 1000


class OperatorMaster(IEC104Master):
    """A master that also records each report, and sends the select and the execute command separately."""

    def __init__(self, i: int, source_host: str = '127.0.0.1') -> None:
        self.reports: list[Report] = []
        super().__init__(i, source_host)

    def store_points(self, frame: bytes) -> None:
        super().store_points(frame)
        type_id, size = frame[6], OBJECT_SIZES_BY_TYPE.get(frame[6], 0)
        for offset in range(12, len(frame), size) if size else ():
            address, element = int.from_bytes(frame[offset:offset + 3], 'little'), frame[offset + 3:offset + size]
            value, quality = struct.unpack('<fB', element[:5]) if type_id in FLOAT_TYPES else (element[0] & 1, element[0] & 0xF0)
            self.reports.append(Report(address, value, quality, frame[8], decode_time_tag(element[-7:]) if type_id >= 30 else None))

    def send_order(self, kilowatts: float, is_select: bool, has_time_tag: bool = False) -> None:
        element = struct.pack('<fB', kilowatts, SELECT_BIT * is_select) + encode_time_tag(time.time()) * has_time_tag
        self.send_asdu(encode_command(TIME_TAGGED_SETPOINT_TYPE if has_time_tag else SETPOINT_TYPE, ORDER_ADDRESS, element))

    def send_release(self, is_select: bool, has_time_tag: bool = False) -> None:
        element = bytes([1 | SELECT_BIT * is_select]) + encode_time_tag(time.time()) * has_time_tag
        self.send_asdu(encode_command(TIME_TAGGED_SINGLE_COMMAND_TYPE if has_time_tag else SINGLE_COMMAND_TYPE, RELEASE_ADDRESS, element))

    def send_test_frame(self) -> None:
        self.socket.sendall(bytes([START_BYTE, 4, TESTFR_ACT, 0, 0, 0]))

    def receive_reply(self, timeout_s: float = 15) -> str:
        """Return 'positive' or 'negative' for the next confirmation of a command, or 'unknown' for a negative termination."""
        while True:
            frame = self.receive_frame(timeout_s)
            if frame[2] & 1 == 0 and SINGLE_COMMAND_TYPE <= frame[6] <= TIME_TAGGED_SETPOINT_TYPE:
                is_negative = frame[8] & NEGATIVE_BIT
                if frame[8] & 0x3F != ACTIVATION_TERMINATION:
                    return 'negative' if is_negative else 'positive'
                if is_negative:
                    return 'unknown'

    def receive_for(self, duration_s: float) -> None:
        deadline = time.time() + duration_s
        with contextlib.suppress(TimeoutError):
            while (remaining_s := deadline - time.time()) > 0:
                self.receive_frame(remaining_s)

    def interrogate_station(self) -> None:
        self.send_asdu(encode_command(INTERROGATION_TYPE, 0, bytes([STATION_QUALIFIER])))
        while True:
            frame = self.receive_frame(10)
            if frame[2] & 1 == 0 and frame[6] == INTERROGATION_TYPE and frame[8] & 0x3F == ACTIVATION_TERMINATION:
                return


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(('127.0.0.1', port)) == 0


def start_nginx(cluster: Cluster, http_block: str) -> None:
    """Start nginx with http_block, which must have a server on the port of PROXY_INDEX."""
    temporary_paths = ' '.join(f'{kind}_temp_path {cluster.directory}/nginx-{kind};' for kind in ('client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'))
    config_path = cluster.write_file('nginx.conf', f'daemon off; master_process off; pid {cluster.directory}/nginx.pid; events {{}}\n'
                                                   f'http {{ access_log off; {temporary_paths}\n{http_block} }}')
    process = cluster.cleanup.enter_context(subprocess.Popen(['nginx', '-e', f'{cluster.directory}/nginx.log', '-c', config_path]))
    cluster.cleanup.callback(process.kill)
    wait_until(lambda: is_listening(API_PORT + PROXY_INDEX))


def kill_node_after_command_decision(cluster: Cluster, i: int, earlier_entries: object) -> None:
    """Kill controller i in the slot after its audit log has changed from earlier_entries: after the order's decision, and before the action time."""
    wait_until(lambda: read_command_entries(cluster, i) != earlier_entries, interval_s=0.01)
    slot = sleep_until_offset(80)
    # A busy host can delay the offer, and an earlier kill would then prevent the order.
    wait_until(lambda: any(row.get('output_kw') for row in cluster.http.list_slots(i, slot, get_slot())), interval_s=0.005)
    cluster.kill_nodes([i])


def read_command_entries(cluster: Cluster, i: int) -> object:
    return cluster.http.get_json(i, '/v1/audit?commands=true').get('entries') or []


def send_order_with_crash(cluster: Cluster, i: int, kilowatts: int, attempt_count: int = 8) -> CommandResult:
    """Send an order through nginx to controller i, which crashes between the decision and its reply. Repeat that if the reply preceded the kill."""
    for _ in range(attempt_count):
        killer = start_thread(kill_node_after_command_decision, cluster, i, read_command_entries(cluster, i))
        sleep_until_offset(20)
        result = cluster.cli.run_with_address(PROXY_INDEX, 'order', kilowatts, check=False)
        killer.join()
        if re.search('while reading response header from upstream.*PUT /v1/order', pathlib.Path(cluster.directory, 'nginx.log').read_text()):
            return result
        cluster.kill_nodes([i] if i in cluster.processes else [])
        cluster.start_nodes([i])
        wait_until(lambda: cluster.http.send_request(i, 'POST', '/v1/release').status == 200)
        cluster.wait_for_output(0)
    raise TimeoutError(f'controller {i} replied before its kill in each of attempt_count={attempt_count} attempts')
