#!/usr/bin/python3
"""`config apply --dry-run` checks a file that adds 6,000 sites, within the limit of 10,000.

Expected (C1: a dry run changes nothing): the controller that checks it stays armed, and no mark counts it out.
--control: the file adds 60 sites.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot

cluster = Cluster(9, 1, ['--zones', '9'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
time.sleep(2)
document = cluster.cli.show_document(0)
for index in range(60 if IS_CONTROL else 6000):
    add_entry(document, address=f'127.1.{index // 250}.{index % 250 + 1}:13000', zone=f'new-{index % 40}')
first_slot = get_slot()
print(cluster.cli.apply_document(0, document, '--dry-run', check=False).text.splitlines()[-1])
time.sleep(3)
excluded_count = sum(0 in slot['excluded'] for slot in cluster.http.list_slots(1, first_slot, get_slot()))
report_result(excluded_count > 0, f'expected no slot that counts out controller 0, got {excluded_count}')
