#!/usr/bin/python3
"""Site 5 holds 70,000 kW over HTTP, and site 6 holds 30,000 kW from a Modbus master that writes only on a change. After a power cut the acceptors have
empty disks, and the operator runs `resume`. Both sources write again, and `release --absent` follows.
Site 5's source then withdraws its proposal, and gets 200. With --expire, the proposal expires instead.
Expected (P4, P8): the output falls to the remaining hold of 30,000 kW.

Usage: BINARY [--control] [--expire]. The control keeps the disks, and so needs no resume."""
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import start_and_resume
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

IS_EXPIRY = '--expire' in sys.argv
cluster = Cluster(9, 1)
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(6, 30000)
cluster.http.put_confirmed_proposal(5, 70000, 80 if IS_EXPIRY else 10000)
cluster.wait_for_output(70000)
time.sleep(6)
cluster.kill_nodes(cluster.ids)
start_and_resume(cluster, 8, keeps_disks=IS_CONTROL)
cluster.wait_for_output(70000)
cluster.http.put_proposal(5, 70000, 20 if IS_EXPIRY else 10000)
# A resume cannot know who else has a hold below the output.
assert cluster.modbus.trace_output(8, 3)[-1][1].kilowatts >= 30000, 'expected at least the hold of 30000 kW'
cluster.modbus.write_confirmed_proposal(6, 30000)
cluster.cli.run_with_id(8, 'release', '--absent')
if not IS_EXPIRY:
    wait_until(lambda: cluster.http.send_request(5, 'DELETE', '/v1/proposal').status == 200)
time.sleep(12)
print(cluster.cli.run_with_id(8, 'status').stdout)
output_kw = cluster.http.get_output_kw(8)
report_result(output_kw != 30000, f'output_kw={output_kw} over 10 s after the hold of 70000 kW ended (expected 30000)')
