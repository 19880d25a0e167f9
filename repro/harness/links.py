"""Delay, rate limits and loss on the links between controllers, through a TUN device."""
import atexit
import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import pathlib
import random
import select
import signal
import struct
import subprocess
import time
from collections.abc import Collection, Iterator
from multiprocessing.connection import Connection
from typing import Any, NamedTuple

from harness.script import run_program
from harness.settings import API_PORT

TUNNEL_NAME, ROUTING_TABLE = 'links0', '7'
TUNSETIFF, IFF_TUN_NO_PI, PR_SET_PDEATHSIG = 0x400454ca, 0x1001, 1
MAX_QUEUE_DELAY_S = 0.5


class LinkRule(NamedTuple):
    """An impairment of the datagrams from senders to receivers. None matches every controller."""

    senders: Collection[int] | None = None
    receivers: Collection[int] | None = None
    delay_ms: float = 0
    loss: float = 0
    # The rate applies to each sender, or with is_ingress to each receiver. 0 is unlimited.
    rate_kbit_s: float = 0
    is_ingress: bool = False

    def matches_path(self, sender: int, receiver: int) -> bool:
        return all(ids is None or i in ids for i, ids in ((sender, self.senders), (receiver, self.receivers)))


def build_link_rules(ids: Collection[int], **impairment: Any) -> list[LinkRule]:
    """Return the rules that impair the outbound and then the inbound direction of the links of ids."""
    return [LinkRule(senders=set(ids), **impairment), LinkRule(receivers=set(ids), is_ingress=True, **impairment)]


class PacketForwarder:
    """Reads packets from tunnel, and writes them back as the last list of rules from connection requires."""

    def __init__(self, tunnel: int, connection: Connection) -> None:
        self.tunnel, self.connection = tunnel, connection
        self.rules: list[LinkRule] = []
        # The end of the last transmission, by the index of the rule and the ID of the controller.
        self.busy_until: dict[tuple[int, int], float] = {}

    def forward_packets(self) -> None:
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        queue: list[tuple[float, int, bytes]] = []
        sequence_numbers = itertools.count()
        while True:
            timeout_s = max(0, queue[0][0] - time.time()) if queue else 1
            readable = select.select([self.tunnel, self.connection], [], [], timeout_s)[0]
            if self.connection in readable:
                self.rules = self.connection.recv()
                self.connection.send(None)
            for packet in self.read_packets() if self.tunnel in readable else ():
                if (delivery_time := self.schedule_packet(packet)) is not None:
                    heapq.heappush(queue, (delivery_time, next(sequence_numbers), packet))
            while queue and queue[0][0] <= time.time():
                os.write(self.tunnel, heapq.heappop(queue)[2])

    def read_packets(self) -> Iterator[bytes]:
        """Yield the IPv4 packets among the next 64."""
        for _ in range(64):
            try:
                packet = os.read(self.tunnel, 2048)
            except BlockingIOError:
                return
            if packet[0] == 0x45:
                yield packet

    def schedule_packet(self, packet: bytes) -> float | None:
        """Apply each matching rule in order. Return the time of the delivery, or None if packet is dropped."""
        delivery_time = time.time()
        sender, receiver = (port - API_PORT for port in struct.unpack_from('>HH', packet, 20))
        for index, rule in enumerate(self.rules):
            if not rule.matches_path(sender, receiver):
                continue
            if random.random() < rule.loss:
                return None
            if rule.rate_kbit_s:
                link = (index, receiver if rule.is_ingress else sender)
                start_time = max(delivery_time, self.busy_until.get(link, 0))
                if start_time > delivery_time + MAX_QUEUE_DELAY_S:
                    return None
                delivery_time = self.busy_until[link] = start_time + len(packet) * 8 / rule.rate_kbit_s / 1000
            delivery_time += rule.delay_ms / 1000
        return delivery_time


class Network:
    """Routes the controllers' datagrams through a PacketForwarder. It forks, so create it before any thread."""

    def __init__(self) -> None:
        tunnel = os.open('/dev/net/tun', os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tunnel, TUNSETIFF, struct.pack('16sH22x', TUNNEL_NAME.encode(), IFF_TUN_NO_PI))
        for interface, name, value in ((TUNNEL_NAME, 'route_localnet', '1'), (TUNNEL_NAME, 'accept_local', '1'),
                                       (TUNNEL_NAME, 'rp_filter', '0'), ('all', 'rp_filter', '0')):
            pathlib.Path('/proc/sys/net/ipv4/conf', interface, name).write_text(value)
        subprocess.run(['ip', '-batch', '-'], check=True, text=True, input=(
            f'link set {TUNNEL_NAME} txqueuelen 20000 up\nrule add pref 100 lookup local\nrule del pref 0\n'
            f'rule add pref 10 iif lo ipproto udp dport {API_PORT}-{API_PORT + 1000} lookup {ROUTING_TABLE}\n'))
        self.connection, child_connection = multiprocessing.Pipe()
        forwarder = PacketForwarder(tunnel, child_connection)
        process = multiprocessing.get_context('fork').Process(target=forwarder.forward_packets, daemon=True)
        process.start()
        atexit.register(process.kill)

    def set_rules(self, rules: list[LinkRule]) -> None:
        self.connection.send(rules)
        self.connection.recv()
        # Without rules, datagrams bypass the forwarder, which delays them whenever the host deschedules it.
        route = ['default', 'dev', TUNNEL_NAME] if rules else ['throw', 'default']
        run_program('ip', 'route', 'replace', *route, 'table', ROUTING_TABLE)
