#!/usr/bin/python3
"""All sites shed 50,000 kW by an order, and lose power 10 s later. The journals have synced that change (every 5 s); the histories have not (every 30 s).
The script puts back the history files from 6 s after the start. Controllers 0 to 2 sync none from 5 to 20 s after their start.

Expected (O18, O20: a power loss drops only 5 s of outputs): the event report up to the power cut shows that the sites output 50,000 kW.
--control only kills the processes.
"""
import glob
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot

cluster = Cluster(3, 1, ['--zones', '3', '--sheddable-kw', 20000], clients=HTTP_OUTPUTS)
start_time = time.time()
cluster.start_and_wait_for_output(0)
time.sleep(start_time + 6 - time.time())
histories = {path: open(path, 'rb').read() for i in cluster.ids for path in glob.glob(cluster.get_data_directory(i) + '/history-*')}
first_slot = get_slot() - 4
cluster.cli.run_with_address(0, 'order', 50000)
time.sleep(10)
cluster.wait_for_output(50000)
cluster.kill_nodes(cluster.ids)
last_slot = get_slot()
for path, contents in () if IS_CONTROL else histories.items():
    with open(path, 'wb') as file:
        file.write(contents)
time.sleep(2)
cluster.start_and_wait_for_output(50000)
time.sleep(5)
text = cluster.cli.run_command('record', '--config', cluster.config_path, '--from', first_slot, '--to', last_slot).text
print(text[:text.index('Late slots:')] if 'Late slots:' in text else text)
denials = [phrase for phrase in ('NOT APPLIED', 'No record shows an output above 0 kW') if phrase in text]
report_result(bool(denials), f'expected the order as applied and an output of 50000 kW, got denials={denials}')
