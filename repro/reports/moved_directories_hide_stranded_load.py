#!/usr/bin/python3
"""A site crashes while it sheds 10,000 kW, and the order ends. During a full stop, the data directories of
--moved_count=N acceptors, by default 3 of 5, are moved with `cp -a`. Nothing is lost.

Expected: the fleet view still has stranded_kw=10000 after the start. --control moves no directory.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, get_option, report_result
from harness.timing import get_slot, poll_until, wait_until

SIZE, SHARE_KW = 7, 10000
cluster = Cluster(SIZE, 1, ['--zones', SIZE, '--sheddable-kw', 20000])
crashed_id = cluster.list_others(cluster.committee)[-1]
running_ids = cluster.list_others([crashed_id])


def set_order(kilowatts: int) -> None:
    cluster.cli.run_with_address(0, 'order', kilowatts)
    cluster.wait_for_output(kilowatts)
    time.sleep(3)


def list_stranded_kw() -> list[int]:
    return [cluster.http.get_json(i, '/v1/fleet')['stranded_kw'] for i in running_ids]


cluster.start_and_wait_for_output(0)
set_order(SIZE * SHARE_KW)
cluster.kill_nodes([crashed_id])
time.sleep(3)
set_order(0)
wait_until(lambda: set(list_stranded_kw()) == {SHARE_KW})
first_slot = get_slot()
cluster.stop_nodes()
time.sleep(5)
moved_ids = [] if IS_CONTROL else cluster.committee[:get_option('moved_count', 3)]
cluster.disks.back_up_data(moved_ids)
cluster.disks.restore_data(moved_ids)
cluster.start_nodes(running_ids)
cluster.wait_for_output(0)
is_known = poll_until(lambda: set(list_stranded_kw()) == {SHARE_KW}, 40, 1)
pending_count = cluster.http.count_pending(0, first_slot, get_slot() - 8)
report_result(not is_known, f'expected stranded_kw={SHARE_KW}, got {list_stranded_kw()}; {pending_count} slots are pending')
