#!/usr/bin/python3
"""While more than max_excluded sites are down, a relay asks for 80,000 kW and then for 0 kW, and one further site loses power in between.
All restart 6 s later. The script gives that site another boot ID by editing the stored one.
Expected (docs/policy.md#after-an-outage): the ended request sheds nothing. --control keeps the boot ID, as after a crash of the process.
--corrupt keeps it too, but flips one bit of the last output journal entry of a site that was down before the request."""
import glob
import sys
import time

from harness.cluster import Cluster
from harness.scenarios.outages import end_request_while_disarmed
from harness.script import IS_CONTROL, report_result

cluster = Cluster(16, 2, ['--min-hold', '10m'])
relay_site, absent_sites, rebooted_site = 7, [8, 9, 11, 12, 13], 15
cluster.start_and_wait_for_output(0)
time.sleep(2)
cluster.kill_nodes(absent_sites)
time.sleep(5)
cluster.http.put_confirmed_proposal(relay_site, 80000)
time.sleep(1)
cluster.kill_nodes([rebooted_site])
end_request_while_disarmed(cluster, relay_site)
time.sleep(6)
assert cluster.modbus.read_output(relay_site)[:3] == (0, 0, 0), cluster.modbus.read_output(relay_site)
if '--corrupt' in sys.argv:
    with open(max(glob.glob(cluster.get_data_directory(absent_sites[0]) + '/outputs-*')), 'r+b') as journal:
        contents = bytearray(journal.read())
        contents[-5] ^= 1
        journal.seek(0)
        journal.write(contents)
elif not IS_CONTROL:
    with open(cluster.get_data_directory(rebooted_site) + '/boot', 'w') as boot_file:
        boot_file.write('00000000-0000-0000-0000-000000000000')
cluster.start_nodes([rebooted_site] + absent_sites)
changes = cluster.modbus.trace_output(relay_site, 10)
highest_kw = max(output.kilowatts for _, output in changes if output)
assert any(output.is_armed for _, output in changes if output), f'never armed: {changes}'
print(changes, cluster.http.get_summary(relay_site))
report_result(highest_kw > 0, f'expected highest_output_kw=0, got highest_output_kw={highest_kw}')
