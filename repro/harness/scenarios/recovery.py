"""Set-ups for `gridpact resume` and `gridpact rewind`."""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.http_client import HTTPOutput
from harness.script import BINARY, OLD_BINARY
from harness.timing import wait_until

HOUR_S = 3600


def wait_for_resume_advice(cluster: Cluster, i: int, timeout_s: float = 20) -> None:
    wait_until(lambda: 'gridpact resume' in cluster.http.get_status(i).get('reason', ''), timeout_s)


def start_and_resume(cluster: Cluster, i: int, keeps_disks: bool = False) -> None:
    """Start a stopped cluster with empty disks at all acceptors, and run `resume` at controller i.

    With keeps_disks, only start it.
    """
    cluster.disks.erase_data([] if keeps_disks else cluster.committee)
    cluster.start_nodes(cluster.ids)
    if not keeps_disks:
        wait_for_resume_advice(cluster, i)
        cluster.cli.run_with_id(i, 'resume')


def declare_narrow_links(cluster: Cluster) -> None:
    """Give the sites outside the committee a narrow link, so that only acceptors coordinate."""
    def edit_text(text: str) -> str:
        for i in cluster.list_others(cluster.committee):
            text = text.replace(f'{{id: {i},', f'{{id: {i}, link: narrow,')
        return text + 'link_classes: {narrow: {rate_kbit_s: 128, budget_per_slot: 32}}\n'

    cluster.edit_cluster_file(edit_text)


def start_with_load_awaiting_release(size: int, relay_site: int) -> tuple[Cluster, str]:
    """Return a cluster in which 50,000 kW wait for a release, while relay_site writes 0 kW every second.

    The second result is the path of a cluster file without restore_only_on_release.
    """
    cluster = Cluster(size, 1, ['--restore-only-on-release'])
    cluster.start_and_wait_for_output(0)
    cluster.modbus.write_confirmed_proposal(relay_site, 50000)
    cluster.wait_for_output(50000)
    cluster.modbus.start_cyclic_writes({relay_site: 0})
    time.sleep(3)
    text = cluster.cli.run_with_id(0, 'config', 'show').stdout
    return cluster, cluster.write_file('edited.yaml', set_key(text, 'restore_only_on_release', 'false'))


def upgrade_after_rewind(late_site: int, owner: int, is_late_site_rewound: bool) -> Cluster:
    """Return an upgraded cluster of 7 in which owner holds 70,000 kW, and late_site is down.

    OLD_BINARY has rewound it by 8 h. late_site has been down since then, when owner held 40,000 kW.
    """
    def write_hold(kilowatts: int, duration_s: float) -> None:
        cluster.modbus.write_confirmed_proposal(owner, kilowatts)
        cluster.wait_for_output(kilowatts)
        time.sleep(duration_s)

    cluster = Cluster(7, 2, binary=OLD_BINARY)
    others = cluster.list_others([late_site])
    cluster.start_and_wait_for_output(0)
    cluster.stop_nodes()
    cluster.start_nodes(cluster.ids, clock_offset_s=8 * HOUR_S)
    cluster.wait_for_output(0)
    write_hold(40000, 3)
    cluster.stop_nodes()
    cluster.cli.rewind_directories(cluster.ids if is_late_site_rewound else others)
    cluster.start_nodes(others)
    cluster.wait_for_output(40000)
    write_hold(0, 2)
    cluster.stop_nodes()
    cluster.binary = BINARY
    cluster.start_nodes(others)
    cluster.wait_for_output(0)
    write_hold(70000, 3)
    return cluster


def decide_commands_without_two_acceptors(cluster: Cluster) -> None:
    """Stop acceptors 3 and 4. Then block site 5, and order 50,000 kW."""
    time.sleep(1)
    for i in (3, 4):
        cluster.stop_nodes([i])
    time.sleep(1)
    cluster.cli.run_with_address(0, 'block', 5)
    cluster.cli.run_with_address(0, 'order', 50000)
    time.sleep(2)


def start_with_late_acceptor(cluster: Cluster) -> set[HTTPOutput | None]:
    """Start acceptor 2 only 8 s after the others. Return the outputs of site 6, which writes 0 kW every second."""
    cluster.start_nodes(cluster.list_others([2]))
    outputs = set()
    for second in range(14):
        if second == 8:
            cluster.start_nodes([2])
        cluster.modbus.write_proposal(6, 0)
        time.sleep(1)
        outputs.add(cluster.http.get_output(6))
    return outputs
