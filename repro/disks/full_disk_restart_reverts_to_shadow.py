#!/usr/bin/python3
"""One site's disk is full while `config apply` leaves shadow mode, so it cannot store the epoch. Its output journal still has room in its last page.
It sheds 70,000 kW, and is restarted while its link is down.

Expected (G14; docs/storage.md: "It shows no output if a change could not be written"): 70,000 kW or no output, never 0 kW. The control has free space.
With --share, the change raises the site's sheddable_kw instead, and the expected share is that from before the restart, or none.
"""
import re
import sys
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_ONLY
from harness.timing import wait_until

SITE_ID, CHANGES_SHARE = 6, '--share' in sys.argv


def read_equipment_values():
    output = cluster.http.get_status(SITE_ID)['output']
    return output['setpoint_kw'], output['share_kw']


cluster = Cluster(7, 1, ['--sheddable-kw', '20000'] + ([] if CHANGES_SHARE else ['--shadow']), clients=HTTP_ONLY)
cluster.disks.mount_ext4(SITE_ID)
cluster.start_and_wait_for_output(0)
time.sleep(2)
if not IS_CONTROL:
    cluster.disks.fill_disk(SITE_ID)
text = cluster.cli.run_with_id(0, 'config', 'show').stdout
edited_path = cluster.write_file('edited.yaml', re.sub(rf'(id: {SITE_ID},.*sheddable_kw: )20000', r'\g<1>120000', text) if CHANGES_SHARE else text.replace('shadow: true', 'shadow: false'))
cluster.cli.run_with_id(0, 'config', 'apply', edited_path)
time.sleep(2)
cluster.http.put_confirmed_proposal(1, 70000)
cluster.wait_for_output(70000)
time.sleep(6)
expected = read_equipment_values()
cluster.stop_nodes([SITE_ID])
firewall.isolate_nodes([SITE_ID])
cluster.start_nodes([SITE_ID])
wait_until(lambda: cluster.http.get_status(SITE_ID))
time.sleep(2)
actual = read_equipment_values()
report_result(actual not in (expected, (None, None)), f'expected (setpoint_kw, share_kw)={expected} or no output; got {actual}')
