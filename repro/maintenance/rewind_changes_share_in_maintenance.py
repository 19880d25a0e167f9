#!/usr/bin/python3
"""The clocks are 8 h ahead, and 50,000 kW are ordered. Site 4 enters maintenance with a share of 10,000 kW.
`config apply` then sets its sheddable_kw to 0, so that the other sites take its share. The cluster is rewound.

Expected (C10, O7): site 4 is still in maintenance, and still shows its share of 10,000 kW.
--control uses correct clocks, and a full stop without a rewind.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

ORDER_KW, SITE_ID = 50000, 4
cluster = Cluster(5, 1, ['--zones', 5, '--sheddable-kw', 20000], clients=HTTP_OUTPUTS)


def get_share_kw() -> int:
    share_kw: int = cluster.http.get_json(SITE_ID, '/v1/output')['output']['share_kw']
    return share_kw


cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=0 if IS_CONTROL else 8 * 3600)
cluster.wait_for_output(0)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
cluster.cli.run_with_address(SITE_ID, 'maintenance', 'on')
document = cluster.cli.show_document(0)
find_entry(document, SITE_ID)['sheddable_kw'] = 0
cluster.cli.apply_document(0, document)
cluster.http.wait_until(lambda: cluster.http.get_status(SITE_ID)['epoch'] == 2)
time.sleep(1)
expected_kw = get_share_kw()
assert expected_kw == 10000, f'share_kw={expected_kw} before the stop, expected 10000'
cluster.stop_nodes()
if not IS_CONTROL:
    cluster.cli.rewind_directories()
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(ORDER_KW, cluster.list_others([SITE_ID]))
reason = cluster.http.get_status(SITE_ID)['reason']
assert 'maintenance' in reason, f'reason={reason!r}, expected maintenance'
report_result(get_share_kw() != expected_kw, f'expected share_kw={expected_kw} in maintenance, got {get_share_kw()}')
