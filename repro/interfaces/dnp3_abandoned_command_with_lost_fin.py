#!/usr/bin/python3
"""The LAN fails. A DNP3 master writes 80,000 kW by direct operate, and closes after 1 s. The LAN then recovers, but loses every FIN.
Expected: the retransmitted command does not run. In the control the master stays connected, and its command must run."""
import dataclasses
import time

from harness import firewall
from harness.cluster import Cluster
from harness.dnp3 import DIRECT_OPERATE, DNP3Master, encode_proposal
from harness.script import IS_CONTROL, report_result
from harness.settings import MODBUS_OUTPUTS
from harness.timing import poll_until

SOURCE_HOST, SITE, KILOWATTS = '127.0.0.9', 2, 80000
cluster = Cluster(3, 1, clients=dataclasses.replace(MODBUS_OUTPUTS, has_dnp3=True))
cluster.start_and_wait_for_output(0)
firewall.create_table()
master = DNP3Master(SITE, SOURCE_HOST)
assert master.write_proposal(0) == 0, 'the proposal of 0 kW was refused'
time.sleep(0.3)
firewall.add_rules(f'ip saddr {SOURCE_HOST} drop')
master.send_request(DIRECT_OPERATE, encode_proposal(KILOWATTS))
time.sleep(1)
if not IS_CONTROL:
    master.socket.close()
firewall.replace_rules(f'ip saddr {SOURCE_HOST} tcp flags & fin != 0 drop')
has_run = poll_until(lambda: cluster.has_output(KILOWATTS), 6)
with open(cluster.get_log_path(SITE)) as log:
    is_refused = 'closed its connection' in log.read()
report_result(has_run != IS_CONTROL or is_refused == IS_CONTROL, f'has_run={has_run} and is_refused={is_refused}')
