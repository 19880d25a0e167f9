#!/usr/bin/python3
"""A cluster of 6 runs 8 h ahead. Its 5 acceptors are backed up, and 50,000 kW are ordered. All stop, the acceptors are
restored, and all 6 directories are rewound. With --running=1, the sixth site is not stopped or rewound.

Expected (O6, O7): no site shows a valid output below 50,000 kW. --control restores nothing.
"""
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import HOUR_S
from harness.script import IS_CONTROL, get_option, report_result

ORDER_KW = 50000
cluster = Cluster(6, 1)
rewound_ids = cluster.committee if get_option('running', 0) else cluster.ids
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.start_nodes(cluster.ids, clock_offset_s=8 * HOUR_S)
cluster.wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data(cluster.committee)
cluster.cli.run_with_address(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
time.sleep(1)
cluster.stop_nodes(rewound_ids)
cluster.disks.restore_data([] if IS_CONTROL else cluster.committee)
cluster.cli.rewind_directories(rewound_ids)
cluster.start_nodes(rewound_ids)
time.sleep(10)
cluster.http.print_statuses(cluster.committee[:1])
outputs_kw = [cluster.read_valid_output(i) for i in cluster.ids]
report_result(set(outputs_kw) - {None, ORDER_KW}, f'expected no valid output below {ORDER_KW} kW, got {outputs_kw}')
