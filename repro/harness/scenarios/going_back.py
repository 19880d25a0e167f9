"""The steps of "Going back" in CHANGELOG.md, for a cluster whose equipment uses Modbus."""
import csv
from collections.abc import Collection, Sequence

from harness.cluster import Cluster
from harness.script import OLD_BINARY


def read_newest_output_kw(cluster: Cluster) -> int:
    """Step 2: return the output of the newest slot with one that the stopped acceptors have stored."""
    exports = (cluster.cli.run_with_data_directory(i, 'slots', '--format', 'csv').stdout for i in cluster.committee)
    rows = (row for export in exports for row in csv.DictReader(export.splitlines()) if row['output_kw'])
    return int(max(rows, key=lambda row: int(row['slot']))['output_kw'])


def start_earlier_cluster(cluster: Cluster, init_flags: Sequence[object], in_maintenance: Collection[int] = ()) -> Cluster:
    """Steps 1 to 5: replace the running cluster by one of OLD_BINARY that has its output, and no listener for equipment."""
    kept_outputs_kw = {i: cluster.http.get_output_kw(i) for i in in_maintenance}
    cluster.stop_nodes(cluster.committee)
    cluster.stop_nodes()
    noted_kw = read_newest_output_kw(cluster)
    earlier = Cluster(len(cluster.ids), 1, init_flags, OLD_BINARY)
    earlier.start_nodes(earlier.ids, flags=['--modbus-listen='])
    earlier.http.wait_until(lambda: all(earlier.http.get_status(i).get('armed') for i in earlier.ids))
    for i, kept_kw in kept_outputs_kw.items():
        earlier.cli.run_with_id(i, 'order', kept_kw)
        earlier.http.wait_until(lambda: earlier.http.get_output_kw(i) == kept_kw)
        earlier.cli.run_with_id(i, 'maintenance', 'on')
    earlier.cli.run_with_id(earlier.list_others(in_maintenance)[0], 'order', noted_kw)
    return earlier


def connect_equipment(cluster: Cluster, ids: Sequence[int], usual_flags: Sequence[tuple[str, str]] = ()) -> list[int]:
    """Step 6: restart each of ids with those of usual_flags that its binary lists. Return their first valid outputs."""
    known_flags = cluster.cli.run_command('node', '--help').stdout.split()
    outputs_kw = []
    for i in ids:
        cluster.stop_nodes([i])
        cluster.start_nodes([i], flags=[f'{name}={value}' for name, value in usual_flags if name in known_flags])
        cluster.wait_for_output(None, [i])
        output = cluster.modbus.read_output(i)
        assert output, f'controller={i} has no output'
        outputs_kw.append(output.kilowatts)
    return outputs_kw
