"""A cluster of 7 with max_excluded = 2 adds three sites without a load, which never start."""
import re
import time
from typing import NoReturn

from harness.cli import CommandResult
from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.scenarios.holds import report_output
from harness.script import report_result
from harness.settings import API_PORT
from harness.timing import poll_until


def add_sites_with_zero_load(cluster: Cluster, check: bool = True) -> CommandResult:
    """Add the sites with sheddable_kw: 0. If that is accepted, wait for the end of the change."""
    document = cluster.cli.show_document(0)
    for _ in range(3):
        add_entry(document, sheddable_kw=0)
    result = cluster.cli.apply_document(0, document, check=check)
    if result.exit_status == 0:
        cluster.http.wait_for_stage(0, 'stable')
    return result


def add_sites_without_load(cluster: Cluster) -> None:
    """Add the sites without the key sheddable_kw, and wait for valid outputs of 0 kW after the change."""
    entries = ''.join(f'  - {{id: {i}, name: added-{i}, address: "127.0.0.1:{API_PORT + i}", zone: added-{i}}}\n'
                      for i in (7, 8, 9))
    text = cluster.cli.run_with_id(0, 'config', 'show').stdout
    path = cluster.write_file('edited.yaml', re.sub(r'.*\{id: 6,.*\n', lambda match: match[0] + entries, text))
    cluster.cli.run_with_id(0, 'config', 'apply', path)
    cluster.http.wait_for_stage(0, 'stable')
    cluster.wait_for_output(0)


def report_unserved_proposal(cluster: Cluster, kilowatts: int) -> NoReturn:
    """Report a bug unless all outputs are a valid kilowatts within 30 s."""
    is_shed = poll_until(lambda: cluster.has_output(kilowatts), 30)
    cluster.http.print_statuses([0])
    report_result(not is_shed, f'expected a valid {kilowatts} kW within 30 s, got {cluster.http.get_output(0)}')


def report_unserved_cyclic_write(cluster: Cluster, kilowatts: int) -> NoReturn:
    """Write kilowatts at site 1 every second. Report a bug unless controller 0 shows that output after 15 s."""
    cluster.modbus.start_cyclic_writes({1: kilowatts})
    time.sleep(15)
    report_output(cluster, 0, kilowatts, '15 s after the request')
