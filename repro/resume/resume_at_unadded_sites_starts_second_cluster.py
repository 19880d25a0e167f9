#!/usr/bin/python3
"""A cluster of 3 holds 50,000 kW. An edited cluster file adds 7 sites, and has max_faults=2, the committee 0 to 6, and the
default max_excluded of 4. The new sites start from that file before it is applied, and no link is down.
The operator runs `resume` at a new site, as its status advises.
Expected: the command fails, or changes nothing: no slot has two outcomes, and all valid outputs are 50,000 kW.
--control omits `resume`."""
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(3, 1, ['--zones', 3])
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 50000)
cluster.wait_for_output(50000)
document = cluster.cli.show_document(0)
added_ids = [add_entry(document) for _ in range(7)]
document.pop('max_excluded')
cluster.start_nodes(added_ids, config_path=cluster.write_document(document | {'max_faults': 2, 'committee': list(range(7))}))
time.sleep(8)
print(f'before resume: {cluster.http.format_status(added_ids[0])}')
if not IS_CONTROL:
    print(cluster.cli.run_with_address(added_ids[0], 'resume', check=False).text)
time.sleep(8)
cluster.http.print_statuses([0, added_ids[0]])
valid_outputs_kw = {cluster.read_valid_output(i) for _ in range(10) for i in cluster.processes} - {None}
last_slot = get_slot() - 5
outcomes = [cluster.http.read_outcomes(i, last_slot - 11, last_slot).values() for i in (0, added_ids[0])]
conflicts = [pair for pair in zip(*outcomes) if pair[0] != pair[1] and 'pending' not in (pair[0][0], pair[1][0])]
report_result(conflicts or valid_outputs_kw - {50000}, f'expected valid_outputs_kw=[50000] and conflicting_slot_count=0, '
              f'got {sorted(valid_outputs_kw)} and {len(conflicts)} of 12 {conflicts[:1]}')
