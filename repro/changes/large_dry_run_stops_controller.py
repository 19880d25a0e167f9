#!/usr/bin/python3
"""`config apply --dry-run` checks a file that adds 6,000 sites, within the limit of 10,000.

Expected (C1: a dry run changes nothing): the controller that checks it stays armed, and no mark counts it out.
--control: the file adds 60 sites.
"""
from harness import *

cluster = Cluster(9, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
document = cluster.show_configuration(0)
for index in range(60 if IS_CONTROL else 6000):
    add_entry(document, address=f'127.1.{index // 250}.{index % 250 + 1}:13000', zone=f'new-{index % 40}')
first_slot = get_slot()
print(cluster.try_configuration(0, document, '--dry-run')[1].splitlines()[-1])
time.sleep(3)
excluded_count = sum(0 in slot['excluded'] for slot in cluster.get_json(1, f'/v1/slots?from={first_slot}&to={get_slot()}')['slots'])
report_result(excluded_count > 0, f'expected no slot that counts out controller 0, got {excluded_count}')
