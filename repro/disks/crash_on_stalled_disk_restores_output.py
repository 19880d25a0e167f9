#!/usr/bin/python3
"""A site stores the decision of a rise, and its disk then stalls. It applies the rise, crashes, and restarts while it is cut off.

Expected (G12, S8): its disk has stored the decision and the journal's flag, so it shows the new output or none.
--control also changes the boot ID, as a power cut does.
"""
import pathlib
import signal
import time
import uuid

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

# The declared delay gives about 1.5 s between a decision and its action time.
cluster = Cluster(7, 1, init_flags=['--delay-ms', 100])
proposer, victim = cluster.committee[0], cluster.list_others(cluster.committee)[-1]
cluster.disks.mount_ext4(victim)
cluster.start_and_wait_for_output(0)
time.sleep(2)
slot = cluster.http.put_proposal(proposer, 70000).body['first_slot']
# A slot read returns only a decision that is synced.
wait_until(lambda: any(row['setpoint_kw'] == 70000 for row in cluster.http.list_slots(victim, slot, slot + 4)))
time.sleep(0.1)
cluster.disks.freeze_disk(victim)
assert cluster.http.get_output_kw(victim) == 0, 'the rise was applied before the disk stalled'
cluster.wait_for_output(70000, [victim])
time.sleep(1)
cluster.signal_nodes([victim], signal.SIGKILL)
cluster.disks.unfreeze_all()
cluster.kill_nodes([victim])
if IS_CONTROL:
    pathlib.Path(cluster.get_data_directory(victim), 'boot').write_text(f'{uuid.uuid4()}\n')
firewall.isolate_nodes([victim])
cluster.start_nodes([victim])
wait_until(lambda: cluster.modbus.read_output(victim))
time.sleep(2)
output = cluster.modbus.read_output(victim)
report_result(output.has_output and output.kilowatts != 70000,
              f'expected 70000 kW or has_output=0; got {output.kilowatts} kW with has_output={output.has_output}')
