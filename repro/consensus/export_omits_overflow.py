#!/usr/bin/python3
"""An acceptor with a full disk reports decisions, which it stores in the file overflow. It is stopped, and its data directory is exported.

Expected (B18, O19): `slots --data-dir` has every decision that the controller has reported, or exits with 1. The control has free space.
"""
from harness import *

cluster = Cluster(7, 1)
site = cluster.committee[-1]
cluster.mount_ext4(site)
cluster.start_nodes(cluster.ids)
wait_until(lambda: cluster.put_proposal(0, 5000)[0] == 200)
cluster.wait_for_output(5000)
wait_until(lambda: os.path.exists(cluster.get_data_directory(site) + '/overflow'))
if not IS_CONTROL:
    cluster.fill_disk(site)
# An allocated block holds 64 slots of the history, or 128 entries of the journal.
for kilowatts in range(5001, 5150):
    sleep_until_offset(50)
    cluster.put_proposal(1, kilowatts, 1)
first = get_slot()
time.sleep(5)
last = get_slot() - 4
reported = [slot for slot, outcome in cluster.read_outcomes(site, first, last).items() if outcome[0] == 'decided']
assert reported, 'expected decided slots before the stop'
cluster.kill_nodes([site], signal.SIGTERM)
result = subprocess.run([cluster.binary, 'slots', '--data-dir', cluster.get_data_directory(site), '--from', str(first), '--to', str(last)], capture_output=True, text=True)
exported_count = sum(bool(re.search(rf'{slot}.*decided', result.stdout)) for slot in reported)
report_result(result.returncode == 0 and exported_count < len(reported), f'expected {len(reported)} decisions or exit_status=1; got exported_count={exported_count} '
              f'exit_status={result.returncode} stdout={result.stdout[:400]!r} stderr={result.stderr[:400]!r}')
