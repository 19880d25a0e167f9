#!/usr/bin/python3
"""restore_only_on_release keeps 50,000 kW shed, and a source has a standing proposal of 0 kW. The operator turns that policy off. No source writes afterwards.

Expected (P16): the output stays until a new proposal or command, or else `config apply` warns that load will be restored, as it does for shadow mode.
--control lets the proposal of 0 kW expire before the change.
"""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import poll_until

cluster = Cluster(5, 1, ['--zones', '5', '--restore-only-on-release'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
cluster.http.put_proposal(1, 50000, 100000)
cluster.wait_for_output(50000)
assert cluster.http.put_proposal(1, 0, 6 if IS_CONTROL else 100000).status == 200, 'expected HTTP 200 for the proposal'
time.sleep(3)
document = cluster.cli.show_document(0)
document['policy']['restore_only_on_release'] = False
has_warning = 'warning' in cluster.cli.apply_document(0, document, check=False).text
has_fallen = poll_until(lambda: cluster.http.get_output(0) == (0, True), 4)
report_result(has_fallen and not has_warning, f'expected (output_kw, valid)=(50000, True) or a warning, got {cluster.http.get_output(0)} and has_warning={has_warning}')
