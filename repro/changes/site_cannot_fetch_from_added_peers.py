#!/usr/bin/python3
"""A site is stopped while 6 sites are added, and the 5 previous acceptors are then removed and switched off. It returns with its disk and the output of `config show`.

Expected (C7, G19; docs/architecture.md: "A controller that has missed an epoch fetches it from any peer"): it applies the current output.
--control: one previous acceptor stays a member.
"""
from harness import *

cluster = Cluster(6, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
(site,) = set(cluster.ids) - set(cluster.committee)
cluster.kill_nodes([site], signal.SIGTERM)
document = cluster.show_configuration(0)
added_ids = [add_entry(document) for _ in range(6)]
cluster.start_nodes(added_ids, cluster.write_cluster_file(document))
cluster.apply_configuration(0, document)
cluster.wait_for_output(0)
document = cluster.show_configuration(6) | {'committee': added_ids[:5]}
remove_entries(document, cluster.committee[IS_CONTROL:])
cluster.apply_configuration(6, document)
cluster.wait_until_stable(6)
cluster.kill_nodes(cluster.committee[IS_CONTROL:], signal.SIGTERM)
assert cluster.put_proposal(6, 50000)[0] == 200
cluster.wait_for_output(50000)

cluster.start_nodes([site], cluster.write_cluster_file(cluster.show_configuration(6)))
has_joined = poll_until(lambda: cluster.has_output(50000, [site]), 45)
cluster.print_statuses([site, 6])
report_result(not has_joined, f'expected (output_kw, valid)=(50000, True) at site {site} within 45 s, got {cluster.read_output(site)}')
