#!/usr/bin/python3
"""Three sites without a load were added and do not run yet (max_excluded = 2). Datagrams are dropped for 400 ms at the start slot of a later committee change.

Expected (G21, C6; docs/protocol/configuration-epochs.md: added sites count toward max_excluded only "after a restart of the whole cluster"): service returns, and a request is shed.
--control: the same outage comes 3 s after the start slot.
"""
import re
import time

from harness import firewall
from harness.cluster import Cluster
from harness.scenarios.added_sites import add_sites_with_zero_load, report_unserved_proposal
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import start_thread, wait_until

cluster = Cluster(7, 1, ['--zones', '7', '--sheddable-kw', '20000'], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
result = add_sites_with_zero_load(cluster, check=False)
if result.exit_status != 0:
    report_result(False, 'expected a refusal or a valid output, got ' + result.text.splitlines()[-1])

document = cluster.cli.show_document(0) | {'committee': [0, 1, 2, 3, 5]}
change = start_thread(lambda: cluster.cli.apply_document(0, document, check=False))


def read_start_slot():
    """Return the start slot of epoch 3, which is stored in advance, or None."""
    match = re.search(r'epoch 3: from slot (\d+)', cluster.cli.run_with_data_directory(0, 'config', 'log').stdout)
    return match and int(match[1])


wait_until(read_start_slot)
time.sleep(read_start_slot() / 4 + (3 if IS_CONTROL else -0.3) - time.time())
firewall.drop_all_datagrams()
time.sleep(0.4)
firewall.clear_rules()
change.join()
time.sleep(3)
assert cluster.http.put_proposal(1, 50000, 100000).status == 200
report_unserved_proposal(cluster, 50000)
