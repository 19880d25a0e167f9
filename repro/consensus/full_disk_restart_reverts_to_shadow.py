#!/usr/bin/python3
"""One site's disk is full while `config apply` leaves shadow mode, so it cannot store the epoch. Its output journal still has room in its last page.
It sheds 70,000 kW, and is restarted while its link is down.

Expected (G14; docs/storage.md: "It shows no output if a change could not be written"): 70,000 kW or no output, never 0 kW. The control has free space.
With --share, the change raises the site's sheddable_kw instead, and the expected share is that from before the restart, or none.
"""
from harness import *

SITE_ID, CHANGES_SHARE = 6, '--share' in sys.argv


def run_client(*arguments):
    return run_command(cluster.binary, *arguments, '--config', cluster.config_path, '--id', '0')


def read_equipment_values():
    output = cluster.get_status(SITE_ID)['output']
    return output['setpoint_kw'], output['share_kw']


cluster = Cluster(7, 1, ['--sheddable-kw', '20000'] + ([] if CHANGES_SHARE else ['--shadow']))
cluster.mount_ext4(SITE_ID)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(2)
if not IS_CONTROL:
    cluster.fill_disk(SITE_ID)
text, edited_path = run_client('config', 'show'), cluster.directory + '/edited.yaml'
with open(edited_path, 'w') as edited_file:
    edited_file.write(re.sub(rf'(id: {SITE_ID},.*sheddable_kw: )20000', r'\g<1>120000', text) if CHANGES_SHARE else text.replace('shadow: true', 'shadow: false'))
run_client('config', 'apply', edited_path)
time.sleep(2)
wait_until(lambda: cluster.put_proposal(1, 70000)[0] == 200)
cluster.wait_for_output(70000)
time.sleep(6)
expected = read_equipment_values()
cluster.kill_nodes([SITE_ID], signal.SIGTERM)
cluster.isolate_nodes([SITE_ID])
cluster.start_nodes([SITE_ID])
wait_until(lambda: cluster.get_status(SITE_ID))
time.sleep(2)
actual = read_equipment_values()
report_result(actual not in (expected, (None, None)), f'expected (setpoint_kw, share_kw)={expected} or no output; got {actual}')
