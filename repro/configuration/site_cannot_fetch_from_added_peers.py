#!/usr/bin/python3
"""A site is stopped while 6 sites are added, and the 5 previous acceptors are then removed and switched off. It returns with its disk and the output of `config show`.

Expected (C7, G19; docs/protocol/configuration-epochs.md: "A controller that has missed an epoch fetches it from any peer"): it applies the current output.
--control: one previous acceptor stays a member.
"""
from harness.cluster import Cluster
from harness.cluster_file import add_entry, remove_entries
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(6, 1, ['--zones', '6'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
(site,) = set(cluster.ids) - set(cluster.committee)
cluster.stop_nodes([site])
document = cluster.cli.show_document(0)
added_ids = [add_entry(document) for _ in range(6)]
cluster.start_nodes(added_ids, config_path=cluster.write_document(document))
cluster.cli.apply_document(0, document)
cluster.wait_for_output(0)
document = cluster.cli.show_document(6) | {'committee': added_ids[:5]}
remove_entries(document, cluster.committee[IS_CONTROL:])
cluster.cli.apply_document(6, document)
cluster.http.wait_for_stage(6, 'stable')
cluster.stop_nodes(cluster.committee[IS_CONTROL:])
assert cluster.http.put_proposal(6, 50000, 100000).status == 200
cluster.wait_for_output(50000)

cluster.start_nodes([site], config_path=cluster.write_document(cluster.cli.show_document(6)))
has_joined = poll_until(lambda: cluster.has_output(50000, [site]), 45)
cluster.http.print_statuses([site, 6])
report_result(not has_joined, f'expected (output_kw, valid)=(50000, True) at site {site} within 45 s, got {cluster.http.get_output(site)}')
