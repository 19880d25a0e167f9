"""Packet loss and partitions, as nftables rules of the script's network namespace."""
import re
from collections.abc import Iterable

from harness.script import run_program
from harness.settings import API_PORT

TABLE = 'inet faults'
# The low 5 bits of a datagram's first byte are the kind of its first message.
OFFERS, CONFIGURATION_CHUNKS = '@th,67,5 1', '@th,67,5 27'
# Requests of phase 2 of the choice of the next committee.
SUCCESSION_ACCEPTS = '@th,67,5 28 @th,104,24 0x020002'


def run_nft(*commands: str) -> str:
    """Run commands in one transaction."""
    return run_program('nft', '; '.join(commands))


def create_table() -> None:
    run_nft(f'add table {TABLE}', f'add chain {TABLE} input {{ type filter hook input priority 0; }}')


def add_rules(*rules: str) -> None:
    run_nft(*(f'add rule {TABLE} input {rule}' for rule in rules))


def replace_rules(*rules: str) -> None:
    run_nft(f'flush chain {TABLE} input', *(f'add rule {TABLE} input {rule}' for rule in rules))


def clear_rules() -> None:
    replace_rules()


def count_drops() -> int:
    """Return the sum of the counters of the current rules."""
    return sum(map(int, re.findall(r'packets (\d+)', run_nft(f'list chain {TABLE} input'))))


def format_ports(ids: Iterable[int]) -> str:
    return '{ ' + ','.join(str(API_PORT + i) for i in ids) + ' }'


def drop_datagrams(senders: Iterable[int], receivers: Iterable[int], condition: str = '') -> None:
    add_rules(f'udp sport {format_ports(senders)} udp dport {format_ports(receivers)} {condition} counter drop')


def drop_all_datagrams(condition: str = '') -> None:
    add_rules(f'meta l4proto udp {condition} counter drop')


def isolate_nodes(ids: Iterable[int]) -> None:
    """Partition ids from all other controllers, in both directions. Clients still reach them."""
    ports = format_ports(ids)
    add_rules(f'udp sport {ports} udp dport != {ports} drop', f'udp dport {ports} udp sport != {ports} drop')


def limit_api_rate(i: int, rate_kbit_s: int) -> None:
    """Limit the rate of the HTTP replies of controller i."""
    run_program('ip', 'link', 'set', 'lo', 'mtu', '1500')
    run_program(*'tc qdisc add dev lo root handle 1: htb'.split())
    run_program(*f'tc class add dev lo parent 1: classid 1:1 htb rate {rate_kbit_s}kbit'.split())
    run_nft(f'add chain {TABLE} output {{ type filter hook output priority 0; }}',
            f'add rule {TABLE} output tcp sport {API_PORT + i} meta priority set 1:1')
