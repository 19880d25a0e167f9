#!/usr/bin/python3
"""After a power cut of all controllers with at most t staying down, reported decisions read `pending` everywhere (19 controllers, t = 4).

The data directories are on one ext4 image. The power cut is SIGKILL, and a copy of the image as the block device has it. This needs root and a loop device.
  default     t acceptors are down before the cut and return after it; 2 other acceptors stay down
  --plain     nobody is down before the cut; t acceptors stay down
  --remove    as default, and the two dead sites are then removed from the configuration, so that every member runs
  --control   as default, but all controllers return
Expected (B18, G2): each decision that a controller reported can be read at a running controller within 30 s."""
import atexit
import os
import re
import signal
import sys
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot

cluster = Cluster(19, 4)
cluster.disks.mount_shared_ext4()
is_plain = '--plain' in sys.argv
down_before = [] if is_plain else cluster.committee[:4]
down_after = [] if IS_CONTROL else cluster.committee[-4:] if is_plain else cluster.committee[-2:]
source = cluster.list_others(cluster.committee)[0]
cluster.start_and_wait_for_output(0)
cluster.kill_nodes(down_before)
time.sleep(3)
first_slot = get_slot()
for step in range(8):
    cluster.http.put_proposal(source, 10000 + 1000 * step)
    time.sleep(1)
last_slot = get_slot()
reported = {slot: outcome for slot, outcome in cluster.http.read_outcomes(source, first_slot, last_slot).items() if outcome[0] == 'decided'}
assert len(reported) > 20, f'reported_count={len(reported)}, expected over 20'
cluster.signal_nodes(list(cluster.processes), signal.SIGSTOP)
cluster.kill_nodes()
cluster.disks.discard_shared_unsynced_writes()
time.sleep(2)
cluster.start_nodes(cluster.list_others(down_after))
cluster.wait_for_output(17000)


def wait_for_history(timeout_s):
    """Return the reported slots that no running controller returns after timeout_s."""
    for _ in range(timeout_s):
        time.sleep(1)
        histories = [cluster.http.read_outcomes(i, first_slot, last_slot) for i in cluster.processes]
        missing = [slot for slot, outcome in reported.items() if all(history[slot] != outcome for history in histories)]
        if not missing:
            break
    return missing


if '--remove' in sys.argv and not IS_CONTROL:
    pattern = '|'.join(f'id: {i},' for i in down_after) + '|^committee:'
    cluster.cli.apply_edit(source, lambda text: ''.join(line for line in text.splitlines(True) if not re.search(pattern, line)))
    down_after = []
missing = wait_for_history(30)
if missing and down_after:
    cluster.start_nodes(down_after)
    cluster.wait_for_output(17000)
    print(f'after controllers {down_after} returned: missing_count={len(wait_for_history(15))}')
# One controller's history sync can fall into the last slot before the cut, so there are three attempts.
if not missing and not IS_CONTROL and sys.argv.count('--retry') < 2:
    atexit._run_exitfuncs()
    os.execv(sys.executable, [sys.executable, '-uB', *sys.argv, '--retry'])
report_result(bool(missing), f'expected all {len(reported)} reported decisions to be readable with {len(down_after)} controllers down (t = 4); got {len(missing)} that no running controller returns')
