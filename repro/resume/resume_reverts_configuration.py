#!/usr/bin/python3
"""A cluster is commissioned in shadow mode, and leaves it with `config apply`. A site outside the committee holds 70,000 kW.
After a full stop the acceptors have empty disks and their installed cluster file, and the operator runs `resume`.
Expected: the cluster continues in epoch 2 with 70,000 kW, which the two other running controllers have stored.

Usage: BINARY [--control] [--enter-shadow]. In the control, the cluster file has the shadow setting of epoch 2, which only changes the depth.
With --enter-shadow, epoch 2 enters shadow mode, and equipment is expected to see 0 kW throughout."""
import re
import sys
import time

from harness.cluster import Cluster
from harness.modbus import sum_duration
from harness.scenarios.recovery import declare_narrow_links
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, start_thread, wait_until

is_shadow = '--enter-shadow' in sys.argv
was_shadow = is_shadow if IS_CONTROL else not is_shadow
expected_kw = 0 if is_shadow else 70000
cluster = Cluster(11, 3, ['--shadow'] if was_shadow else [])
declare_narrow_links(cluster)
cluster.start_and_wait_for_output(0)
acceptor, source = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
edited_path = cluster.write_file('edited.yaml', re.sub(r'shadow: \w+', f'shadow: {is_shadow}', cluster.cli.run_with_id(acceptor, 'config', 'show').stdout).replace('depth: 2', 'depth: 3'))
cluster.cli.run_with_id(acceptor, 'config', 'apply', edited_path)
cluster.http.wait_for_stage(source, 'stable')
cluster.modbus.write_confirmed_proposal(source, 70000)
time.sleep(2)
cluster.wait_for_output(expected_kw)
cluster.stop_nodes()
cluster.disks.erase_data(cluster.committee)
cluster.start_nodes(cluster.ids)
time.sleep(4)
first_slot = get_slot()
start_thread(cluster.cli.run_with_id, acceptor, 'resume')
changes = cluster.modbus.trace_output(source, 10)
wait_until(lambda: cluster.modbus.read_output(source).is_valid)
print(changes, cluster.http.format_status(source), sep='\n')
wrong_ms = sum_duration(changes, lambda output: output.kilowatts != expected_kw)
report_result(wrong_ms > 0, f'wrong_ms={wrong_ms} of 10,000 after resume with another output than {expected_kw} kW (expected 0)')
