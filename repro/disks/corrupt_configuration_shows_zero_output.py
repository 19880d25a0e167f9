#!/usr/bin/python3
"""A cluster is commissioned in shadow mode, leaves it, and sheds load. A site restarts cut off, with its newest configuration zeroed.

Expected (G12, S8; docs/wiring.md: a corrupt disk gives "No output"): it shows its last output, or none. --control leaves the file intact.
"""
import pathlib
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

VICTIM_ID = 6
cluster = Cluster(7, 1, init_flags=['--sheddable-kw', 20000])
cluster.edit_cluster_file(lambda text: set_key(text, 'shadow', 'true'))
cluster.start_and_wait_for_output(0)
change = cluster.http.apply_edit(0, lambda text: set_key(text, 'shadow', 'false'))
cluster.http.put_confirmed_proposal(0, 70000)
cluster.wait_for_output(70000)
time.sleep(1)
cluster.stop_nodes([VICTIM_ID])
if not IS_CONTROL:
    path = pathlib.Path(cluster.get_data_directory(VICTIM_ID), f'configuration-{change["epoch"]}')
    path.write_bytes(bytes(path.stat().st_size))
firewall.isolate_nodes([VICTIM_ID])
cluster.start_nodes([VICTIM_ID])
wait_until(lambda: cluster.modbus.read_output(VICTIM_ID))
time.sleep(3)
output, share_kw = cluster.modbus.read_output(VICTIM_ID), cluster.modbus.read_share_kw(VICTIM_ID)
report_result(output.has_output and (output.kilowatts, share_kw) != (70000, 10000),
              f'expected 70000 kW with share_kw=10000, or has_output=0; got {output.kilowatts} kW, share_kw={share_kw}, has_output={output.has_output}')
