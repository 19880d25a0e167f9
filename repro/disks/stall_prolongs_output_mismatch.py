#!/usr/bin/python3
"""Two sites miss a rise to 80,000 kW: one is stopped, and one is cut off. The committee then fails, and both return.
Expected: without a quorum, both show 80,000 kW within 5 s, and keep it through a further restart. --control keeps the committee running."""
from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

RISE_KW = 80000


def list_outputs_kw():
    return [output and output.kilowatts for output in map(cluster.modbus.read_output, returning_sites)]


cluster = Cluster(9, 1)
stopped_site, cut_site, proposer = cluster.list_others(cluster.committee)[:3]
returning_sites = [stopped_site, cut_site]
cluster.start_and_wait_for_output(0)
cluster.kill_nodes([stopped_site])
firewall.isolate_nodes([cut_site])
cluster.wait_for_output(0, cluster.list_others(returning_sites))
cluster.http.put_confirmed_proposal(proposer, RISE_KW)
cluster.wait_for_output(RISE_KW, cluster.list_others(returning_sites))
cluster.kill_nodes([] if IS_CONTROL else cluster.committee)
firewall.clear_rules()
cluster.start_nodes([stopped_site])
poll_until(lambda: list_outputs_kw() == [RISE_KW] * 2, 5, 0.1)
adopted_kw = list_outputs_kw()
cluster.stop_nodes()
firewall.isolate_nodes(returning_sites)
cluster.start_nodes(returning_sites)
poll_until(lambda: None not in list_outputs_kw(), 10, 0.1)
restarted_kw = list_outputs_kw()
report_result(adopted_kw + restarted_kw != [RISE_KW] * 4, f'expected {RISE_KW} kW, got {adopted_kw}, and {restarted_kw} after the restart')
