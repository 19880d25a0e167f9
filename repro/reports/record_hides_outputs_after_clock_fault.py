#!/usr/bin/python3
"""A site takes its share of 70,000 kW. Later it boots with its clock in 1970, and is restarted once the clock is set.
Expected: its record still shows that it ran and output 70,000 kW during the event.

Usage: BINARY [--control]. The control boots with a correct clock."""
import json
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_and_wait_for_output(0)
cluster.modbus.write_confirmed_proposal(0, 70000)
cluster.wait_for_output(70000)
first_slot = get_slot() + 1
time.sleep(3)
last_slot = get_slot() - 2
cluster.kill_nodes([6])
cluster.start_nodes([6], clock_offset_s=0 if IS_CONTROL else 30 - time.time())
time.sleep(3)
cluster.stop_nodes([6])
cluster.start_nodes([6])
cluster.wait_for_output(70000)
print(cluster.cli.run_command('record', '--config', cluster.config_path, '--from', first_slot, '--to', last_slot, check=False).stdout)
slots = json.loads(cluster.cli.run_with_id(6, 'slots', '--from', first_slot, '--to', last_slot, '--json').stdout)
outputs = {(slot['site_output']['state'], slot['site_output']['output_kw']) for slot in slots}
report_result(outputs != {('running', 70000)}, f'(site_state, site_output_kw) of site 6 during the event={outputs} (expected running, 70000)')
