#!/usr/bin/python3
"""With confirmation_count 2, a Modbus master asks for 30,000 kW. `config apply` removes its source, and a second change restores it.
The master writes the same request again, which is confirmed. A second site then asks for as much, so 30,000 kW are shed.

Expected: the event report gives a request of each site as applied. --control changes another source instead.
"""
import time

from harness.cluster import Cluster
from harness.cluster_file import set_sources
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

REQUEST_KW, SITE, SECOND_SITE = 30000, 1, 2
cluster = Cluster(5, 1, ['--confirmation-count', 2])
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
cluster.modbus.write_confirmed_proposal(SITE, REQUEST_KW)
cluster.cli.apply_edit(0, lambda text: set_sources(text, SITE, '[modbus]' if IS_CONTROL else '[http]'))
time.sleep(1)
cluster.cli.apply_edit(0, lambda text: set_sources(text, SITE, '[http, modbus]'))
time.sleep(1)
for i in (SITE, SECOND_SITE):
    cluster.modbus.write_confirmed_proposal(i, REQUEST_KW)
cluster.wait_for_output(REQUEST_KW)
time.sleep(2)
result, report = cluster.cli.read_report(first_slot, get_slot() - 2)
print('\n'.join(line for line in result.stdout.splitlines() if 'propose ' in line))
applied_count = sum(request['action'] == 'propose' and bool(request['applied_at']) for request in report['requests'])
report_result(applied_count < 2, f'expected 2 applied proposals, got applied_count={applied_count}')
