#!/usr/bin/python3
"""A timed order of 60,000 kW stands, and site 5 then places a hold of 40,000 kW. After a power cut the acceptors have empty disks; sites 5 to 8 keep theirs.
The operator runs `gridpact resume`, and the order expires afterwards.

Expected (P3, P4): the output falls to the hold of 40,000 kW. In the control, the hold precedes the order.
With --equal, the hold is 60,000 kW, and the order expires before the power cut.
"""
import re
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.recovery import wait_for_resume_advice
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY

SITE_ID, IS_EQUAL = 5, '--equal' in sys.argv
hold_kw = 60000 if IS_EQUAL else 40000
cluster = Cluster(9, 1, clients=HTTP_ONLY)


def place_hold():
    assert cluster.http.put_proposal(SITE_ID, hold_kw).status == 200, 'expected HTTP 200 for the hold'


def place_order():
    cluster.cli.run_with_id(8, 'order', '60000', '--slot-count', '16' if IS_EQUAL else '60')


cluster.start_and_wait_for_output(0)
for action in (place_hold, place_order) if IS_CONTROL else (place_order, place_hold):
    time.sleep(1.5)
    action()
time.sleep(5)
cluster.wait_for_output(60000)
cluster.kill_nodes(cluster.ids)
cluster.disks.erase_data(cluster.committee)
cluster.start_nodes(cluster.ids)
wait_for_resume_advice(cluster, 8)
cluster.cli.run_with_id(8, 'resume')
time.sleep(25)
cluster.wait_for_output()
status = cluster.http.get_status(SITE_ID)
output_kw = status['output']['setpoint_kw']
report_result(output_kw < hold_kw, f'expected at least {hold_kw} kW 25 s after resume; got a valid output_kw={output_kw}, '
              f'and site {SITE_ID} shows { {key: value for key, value in status.items() if re.search("propos|hold|request", key)} }')
