#!/usr/bin/python3
"""During an order of 70,000 kW, `config apply` doubles the sheddable load of site 6, so its share rises. The site is killed
50 ms after its equipment has read the new share, and restarts cut off. Its disk is healthy.
Expected: it shows the new share, or no output. --control kills it 1 s later."""
import re
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import start_thread, wait_until

SITE = 6
cluster = Cluster(7, 1, ['--sheddable-kw', 100000])
firewall.create_table()
cluster.start_and_wait_for_output(0)
cluster.cli.run_with_address(0, 'order', 70000)
cluster.wait_for_output(70000)
time.sleep(2)
previous_kw = cluster.modbus.read_share_kw(SITE)
start_thread(lambda: cluster.cli.apply_edit(0, lambda text: re.sub(rf'({{id: {SITE},.*sheddable_kw: )\d+', r'\g<1>200000', text), check=False))
wait_until(lambda: cluster.modbus.read_share_kw(SITE) != previous_kw, 20, 0.005)
expected_kw = cluster.modbus.read_share_kw(SITE)
time.sleep(1 if IS_CONTROL else 0.05)
cluster.kill_nodes([SITE])
firewall.isolate_nodes([SITE])
cluster.start_nodes([SITE])
wait_until(lambda: cluster.modbus.read_output(SITE))
time.sleep(3)
output, share_kw = cluster.modbus.read_output(SITE), cluster.modbus.read_share_kw(SITE)
report_result(output and output.has_output and share_kw != expected_kw, f'expected a share of {expected_kw} kW, got {share_kw} kW with output={output}')
