#!/usr/bin/python3
# Expected failure: OU3
"""`release --absent` fails in a disarmed cluster. A site then replaces its hold and is cut off, and a second `release --absent` succeeds.

Expected: the released hold stays ended when the site returns, so the output stays at 0 kW. No client writes after the release.
--control omits the first hold, as repro/commands/retried_release_absent_revives_hold.py does.
"""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result

HOLD_KW = 50000
cluster = Cluster(size=12, max_faults=2)
writer_id, *absent_ids = cluster.list_others(cluster.committee)[-3:]
cluster.edit_cluster_file(lambda text: set_key(text, 'max_excluded', 1))
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(0, 0)
if not IS_CONTROL:
    cluster.http.put_confirmed_proposal(writer_id, HOLD_KW)
firewall.isolate_nodes(absent_ids)
time.sleep(1)
assert cluster.cli.run_with_address(0, 'release', '--absent', check=False).exit_status == 1, 'release --absent succeeded in a disarmed cluster'
firewall.clear_rules()
time.sleep(1.2)
cluster.http.put_confirmed_proposal(writer_id, HOLD_KW)
cluster.wait_for_output(HOLD_KW, [0])
firewall.isolate_nodes([writer_id])
time.sleep(1)
require_success(cluster.http.send_request(0, 'POST', '/v1/release/absent'))
cluster.wait_for_output(0, [0])
firewall.clear_rules()
outputs_kw = cluster.modbus.list_outputs_kw(0, duration_s=6)
report_result(max(outputs_kw), f'after release --absent and the repair: expected 0 kW, got {outputs_kw} kW; holds={cluster.http.list_holds(0)}')
