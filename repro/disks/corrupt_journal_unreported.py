#!/usr/bin/python3
"""A site that outputs 50,000 kW is killed, and one bit of the last entry of its output journal flips. It restarts while it is cut off.
Expected: the corruption is reported (exit status 1 of `slots --data-dir`, and the log), and the site does not serve the earlier 0 kW as its output.

Usage: BINARY [--control]. The control flips no bit."""
import glob
import time

from harness import firewall
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import get_slot, wait_until

cluster = Cluster(7, 1)
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
time.sleep(1)
cluster.modbus.write_confirmed_proposal(0, 50000)
cluster.wait_for_output(50000)
time.sleep(7)
cluster.kill_nodes([6])
if not IS_CONTROL:
    path = max(glob.glob(cluster.get_data_directory(6) + '/outputs-*'))
    content = bytearray(open(path, 'rb').read())
    content[(len(content.rstrip(b'\0')) - 1) // 32 * 32 + 3] ^= 1
    open(path, 'wb').write(content)
export_status = cluster.cli.run_with_data_directory(6, 'slots', '--from', first_slot, check=False).exit_status
firewall.isolate_nodes([6])
cluster.start_nodes([6])
wait_until(lambda: cluster.http.get_status(6))
cluster.http.get_json(6, f'/v1/history?from={first_slot}&to={get_slot()}')
time.sleep(7)
output_kw, is_logged = cluster.http.get_output_kw(6), 'corrupt' in cluster.read_log(6)
report_result(output_kw == 0 or not IS_CONTROL and (export_status != 1 or not is_logged),
              f'output_kw={output_kw} export_status={export_status} is_logged={is_logged} (expected 50000 or None; with corruption also 1 and True)')
