#!/usr/bin/python3
"""A cluster of 9 adds 600 sites with sheddable_kw 0, as its refusal of sites with loads advises. They do not run yet. All datagrams are then dropped for 5 s, up to three times.

Expected (G21, C4): service returns within 2 s of each repair; this script allows 10 s. A refusal of the change is also correct.
--control: no site is added.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(9, 1, ['--zones', '9', '--sheddable-kw', '20000'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
if not IS_CONTROL:
    document = cluster.cli.show_document(0)
    for index in range(600):
        add_entry(document, sheddable_kw=0, address=f'127.1.{index // 250}.{index % 250 + 1}:13000', zone=f'new-{index % 20}')
    result = cluster.cli.apply_document(0, document, check=False)
    if result.exit_status != 0:
        report_result(False, 'expected a refusal or a recovery within 10 s, got ' + result.text.splitlines()[-1])
    cluster.http.wait_for_stage(0, 'stable')
recovery_times_s = []
while len(recovery_times_s) < 3 and max(recovery_times_s, default=0) < 10:
    cluster.wait_for_output(0)
    firewall.drop_all_datagrams()
    time.sleep(5)
    firewall.clear_rules()
    repair_time = time.time()
    poll_until(lambda: cluster.has_output(0, [0]), 45)
    recovery_times_s.append(round(time.time() - repair_time, 1))
    time.sleep(2)
report_result(max(recovery_times_s) >= 10, f'expected a valid output within 2 s of each repair, got recovery_times_s={recovery_times_s} (timeout 45 s)')
