#!/usr/bin/python3
"""During an order of 60,000 kW, an operator removes a running, connected site from the configuration, and later releases.
Expected: within 15 s after the release, the equipment of every running site reads a share of 0 kW.
--control removes the site after the release."""
import time

from harness.cluster import Cluster
from harness.cluster_file import remove_entries
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until

cluster = Cluster(6, 1, ['--sheddable-kw', 100000])
site = cluster.list_others(cluster.committee)[0]
members = cluster.list_others([site])


def remove_site() -> None:
    document = cluster.cli.show_document(members[0])
    remove_entries(document, [site])
    result = cluster.cli.apply_document(members[0], document, check=False)
    assert result.exit_status in (0, 1), f'config apply: exit_status={result.exit_status}, expected 0 or 1: {result.text}'
    time.sleep(3)


def read_shares() -> list[int]:
    return [cluster.modbus.read_share_kw(i) for i in cluster.ids]


cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(members[0], 'order', 60000)
cluster.wait_for_output(60000)
if not IS_CONTROL:
    remove_site()
print(f'during the order of 60000 kW: shares_kw={read_shares()}')
cluster.cli.run_with_address(members[0], 'release')
cluster.wait_for_output(0, members)
if IS_CONTROL:
    remove_site()
is_restored = poll_until(lambda: not any(read_shares()), 15)
stranded_kw = cluster.http.get_json(members[0], '/v1/fleet').get('stranded_kw')
report_result(not is_restored, f'after the release: expected shares of 0 kW, got {read_shares()}; the fleet view has stranded_kw={stranded_kw}')
