"""A hub-and-spoke network, in which each site has its own network namespace.

The script's namespace is the backbone router. It forwards only what `gridpact firewall --nftables` admits. An edge site
has a router of its own, which admits only replies, and forgets an idle flow after 30 s. Behind NAT, that router has two
uplinks and assigns random ports, and all hosts have the same private address.
"""
import concurrent.futures
import contextlib
import ctypes
import os
import pathlib
import subprocess
import tempfile
from collections.abc import Collection, Iterator, Sequence

from harness.grid import Feeder, Grid
from harness.http_client import JSONObject
from harness.settings import API_PORT
from harness.timing import start_thread, wait_until

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
# The first byte of the addresses on each kind of uplink. The next two are the site, and the last is the host.
CORE, FIBRE, CELLULAR = 10, 11, 12
# Every interface has this address. Static entries for it keep hundreds of links out of the kernel's neighbor table.
MAC_ADDRESS = '02:00:00:00:00:01'
PRIVATE_ROUTER_ADDRESS, PRIVATE_HOST_ADDRESS = '192.168.1.1', '192.168.1.2'
ROUTER_SETTINGS = {'ipv4/ip_forward': 1, 'ipv4/conf/all/ignore_routes_with_linkdown': 1}
FLOW_SETTINGS = {'netfilter/nf_conntrack_udp_timeout': 30, 'netfilter/nf_conntrack_udp_timeout_stream': 30}
SITE_FIREWALL = '''table ip site {
    chain forward { type filter hook forward priority 0; policy drop; iifname lan accept; ct state established accept; }
    chain input { type filter hook input priority 0; policy drop; }
}
'''
SITE_NAT = '''table ip nat {
    chain postrouting { type nat hook postrouting priority 100; oifname != lan masquerade fully-random; }
}
'''


def call_libc(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def open_current_namespace() -> int:
    return os.open('/proc/thread-self/ns/net', os.O_RDONLY)


BACKBONE = open_current_namespace()


@contextlib.contextmanager
def enter_namespace(descriptor: int) -> Iterator[None]:
    """Move this thread, and so the sockets and processes that it creates."""
    previous = open_current_namespace()
    call_libc(LIBC.setns(descriptor, CLONE_NEWNET))
    try:
        yield
    finally:
        call_libc(LIBC.setns(previous, CLONE_NEWNET))
        os.close(previous)


def create_namespace() -> int:
    with enter_namespace(BACKBONE):
        call_libc(LIBC.unshare(CLONE_NEWNET))
        return open_current_namespace()


def run_ip(namespace: int, *commands: str) -> None:
    with enter_namespace(namespace):
        subprocess.run(['ip', '-batch', '-'], check=True, text=True, input='\n'.join(commands))


def load_rules(namespace: int, rules: str) -> None:
    with enter_namespace(namespace):
        subprocess.run(['nft', '-f', '-'], check=True, text=True, input=rules)


def write_settings(namespace: int, settings: dict[str, int]) -> None:
    with enter_namespace(namespace):
        for name, value in settings.items():
            pathlib.Path('/proc/sys/net', name).write_text(str(value))


def format_address(network: int, i: int, host: int) -> str:
    return f'{network}.{i // 256}.{i % 256}.{host}'


def list_neighbor_commands(interface: str, *addresses: str) -> list[str]:
    return [f'neigh replace {address} lladdr {MAC_ADDRESS} dev {interface} nud permanent' for address in addresses]


def connect_namespaces(upper: int, upper_name: str, gateway: str, lower: int, lower_name: str, address: str,
                       metric: int = 0) -> None:
    """Create a link on which lower has address, and a default route through gateway."""
    run_ip(upper, f'link add {upper_name} address {MAC_ADDRESS} type veth peer name {lower_name} '
                  f'address {MAC_ADDRESS} netns /proc/{os.getpid()}/fd/{lower}',
           f'address add {gateway}/24 dev {upper_name}', f'link set {upper_name} up',
           *list_neighbor_commands(upper_name, address))
    run_ip(lower, 'link set lo up', f'address add {address}/24 dev {lower_name}', f'link set {lower_name} up',
           *list_neighbor_commands(lower_name, gateway), f'route add default via {gateway} metric {metric}')


class SpokeGrid(Grid):
    """Runs `gridpact init`. The first core_count sites are the core, and the last nat_count are behind NAT.

    A client of site i must run within enter_site(i).
    """

    def __init__(self, size: int, core_count: int, nat_count: int, max_faults: int, feeders: Sequence[Feeder]) -> None:
        self.core_ids, self.nat_ids = range(core_count), range(size - nat_count, size)
        self.hosts: dict[int, int] = {}
        self.routers: dict[int, int] = {}
        # The last byte of the address on each NAT router's fibre uplink.
        self.fibre_hosts = dict.fromkeys(self.nat_ids, 2)
        with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
            print('name,address,port,zone,edge,rate_kbit_s,budget_per_slot', file=inventory)
            for i in range(size):
                address, link = (format_address(CORE, i, 2), 'no,50000,1024') if i < core_count else ('', 'yes,,')
                print(f'controller-{i},{address},{API_PORT + i},zone-{i % 3},{link}', file=inventory, flush=True)
            super().__init__(size, max_faults, feeders, ['--inventory', inventory.name])
        write_settings(BACKBONE, ROUTER_SETTINGS)
        self.install_firewall(self.cluster.config_path)
        for i in range(size):
            self.connect_site(i)

    def install_firewall(self, config_path: str, first_rules: str = '') -> None:
        rules = self.cluster.cli.run_command('firewall', '--config', config_path, '--nftables',
                                             '--edge-network', f'{FIBRE}.0.0.0/8,{CELLULAR}.0.0.0/8').stdout
        load_rules(BACKBONE, f'''flush ruleset
            table inet backbone {{
                include "{self.cluster.write_file('rules.nft', rules)}"
                chain forward {{ type filter hook forward priority 0; policy drop; {first_rules}
                                jump gridpact; }}
            }}''')

    def connect_site(self, i: int) -> None:
        def add_uplink(namespace: int, network: int, name: str) -> None:
            connect_namespaces(BACKBONE, f'{name}{i}', format_address(network, i, 1), namespace, name,
                               format_address(network, i, 2), metric=network)

        host = self.hosts[i] = create_namespace()
        if i in self.core_ids:
            add_uplink(host, CORE, 'core')
            return
        router = self.routers[i] = create_namespace()
        load_rules(router, SITE_FIREWALL + (SITE_NAT if i in self.nat_ids else ''))
        write_settings(router, ROUTER_SETTINGS | FLOW_SETTINGS)
        add_uplink(router, FIBRE, 'fibre')
        if i in self.nat_ids:
            add_uplink(router, CELLULAR, 'cellular')
            connect_namespaces(router, 'lan', PRIVATE_ROUTER_ADDRESS, host, 'lan', PRIVATE_HOST_ADDRESS)
        else:
            gateway, address = (format_address(FIBRE, i + 0x8000, last_byte) for last_byte in (1, 2))
            connect_namespaces(router, 'lan', gateway, host, 'lan', address)
            run_ip(BACKBONE, f'route add {address} via {format_address(FIBRE, i, 2)}')

    def enter_site(self, i: int) -> contextlib.AbstractContextManager[None]:
        return enter_namespace(self.hosts[i])

    def change_address(self, i: int) -> None:
        """Give the fibre uplink of NAT site i the next address. The kernel drops the mappings of the old one."""
        old, new = (format_address(FIBRE, i, self.fibre_hosts[i] + step) for step in (0, 1))
        self.fibre_hosts[i] += 1
        run_ip(BACKBONE, *list_neighbor_commands(f'fibre{i}', new))
        write_settings(self.routers[i], {'ipv4/conf/fibre/promote_secondaries': 1})
        run_ip(self.routers[i], f'address add {new}/24 dev fibre', f'address del {old}/24 dev fibre')

    def cut_fibre(self, i: int) -> None:
        """Drop the carrier of the fibre uplink of NAT site i. Its router then uses the cellular one."""
        run_ip(BACKBONE, f'link set fibre{i} down')

    def repair_fibre(self, i: int) -> None:
        """Restore the carrier without the route. The kernel can take a second until the link carries packets."""
        gateway = format_address(FIBRE, i, 1)
        run_ip(self.routers[i], f'route del default via {gateway}', *list_neighbor_commands('fibre', gateway))
        run_ip(BACKBONE, f'link set fibre{i} up',
               *list_neighbor_commands(f'fibre{i}', format_address(FIBRE, i, self.fibre_hosts[i])))

    def return_to_fibre(self, i: int) -> None:
        run_ip(self.routers[i], f'route add default via {format_address(FIBRE, i, 1)} metric {FIBRE}')

    def start_sites(self, ids: Collection[int]) -> None:
        for i in ids:
            with self.enter_site(i):
                self.cluster.start_nodes([i])

    def run_gateway(self, site: int) -> None:
        with self.enter_site(site):
            super().run_gateway(site)

    def start_cluster(self, awaits_survey: bool = False, clock_offset_s: float = 0) -> None:
        assert not awaits_survey and not clock_offset_s, 'SpokeGrid supports neither awaits_survey nor clock_offset_s'
        self.start_sites(self.cluster.ids)
        for site in self.cluster.ids:
            start_thread(self.run_gateway, site)
        wait_until(lambda: not self.list_sites_without_output(0), 60)

    def get_status(self, i: int) -> JSONObject:
        with self.enter_site(i):
            return self.cluster.http.get_status(i)

    def run_command(self, i: int, *arguments: object) -> str:
        """Run a client command at site i, and return its output. It must succeed at the first attempt."""
        with self.enter_site(i):
            return self.cluster.cli.run_with_address(i, *arguments).stdout

    def list_sites_without_output(self, kilowatts: int) -> list[int]:
        """Return the running sites that lack a valid output of kilowatts."""
        def lacks_output(i: int) -> bool:
            with self.enter_site(i):
                return self.cluster.read_valid_output(i) != kilowatts

        ids = list(self.cluster.processes)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            return [i for i, is_lacking in zip(ids, pool.map(lacks_output, ids)) if is_lacking]

    def count_fences(self) -> dict[int, int]:
        """Return how often each site has logged that it is fenced."""
        return {i: self.cluster.read_log(i).count('msg=fenced') for i in self.cluster.ids}
