#!/usr/bin/python3
"""A site accepts a Modbus request of 60,000 kW below another site's 80,000 kW, and is killed 150 ms after its reply. It restarts with its disk. The other site writes 0.
Expected (P3, "a hold outlasts its source, its controller"): the output falls to 60,000 kW and no further.
  --stay-down    the site does not restart
  --delay-ms=N   the time from the reply to the kill
  --control      a delay of 2,000 ms"""
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import sleep_until_offset

delay_ms = 2000 if IS_CONTROL else next((int(text.split('=')[1]) for text in sys.argv if text.startswith('--delay-ms=')), 150)
cluster = Cluster(8, 1)
site, other_site, observer = cluster.list_others(cluster.committee)
cluster.start_and_wait_for_output(0)
cluster.http.put_confirmed_proposal(other_site, 80000)
cluster.wait_for_output(80000)
time.sleep(2)
sleep_until_offset(10)
start = time.time()
cluster.modbus.write_confirmed_proposal(site, 60000)
print(f'reply_ms={(time.time() - start) * 1000:.0f}')
time.sleep(delay_ms / 1000)
cluster.kill_nodes([site])
if '--stay-down' not in sys.argv:
    cluster.start_nodes([site])
time.sleep(3)
cluster.http.put_confirmed_proposal(other_site, 0)
lowest_kw = min(cluster.modbus.list_outputs_kw(observer, 4))
report_result(lowest_kw < 60000, f'expected an output of at least 60000 kW with delay_ms={delay_ms}; got lowest_output_kw={lowest_kw}')
