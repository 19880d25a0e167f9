#!/usr/bin/python3
"""A change would move site 3 to another UDP port. It is abandoned, because site 4 lacks the private key that the same file names.
With --busy=1, another program has that port.

Expected (C1): the failed change has changed nothing, so site 3 neither keeps that port nor reports a problem with it.
--control leaves the address out of the change.
"""
import socket
import time

from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import start_thread

NEW_PORT, IS_BUSY = 14099, get_option('busy', 0)
cluster = Cluster(5, 1, ['--zones', 5], clients=HTTP_OUTPUTS)
other_program = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if IS_BUSY:
    other_program.bind(('127.0.0.1', NEW_PORT))
cluster.start_and_wait_for_output(0)
text = set_key(cluster.cli.show_configuration(0), 'max_excluded', 0)
cluster.cli.run_with_id(4, 'key', 'replace')
cluster.http.wait_for_stage(0, 'stable')
path = cluster.write_file('moved.yaml', text if IS_CONTROL else text.replace('127.0.0.1:14003', f'127.0.0.1:{NEW_PORT}'))
results = []
change = start_thread(lambda: results.append(cluster.cli.run_with_address(0, 'config', 'apply', path, '--base-epoch', 2, check=False)))
cluster.http.wait_for_stage(0, 'preparing')
time.sleep(2)
cluster.stop_nodes([4])
change.join()
assert results[0].exit_status == 1, f'config apply gave {results[0]}, expected exit_status=1'
cluster.start_nodes([4])
time.sleep(12)
cluster.stop_nodes([3])
cluster.start_nodes([3])
time.sleep(5)
assert cluster.processes[3].poll() is None or print(cluster.read_log(3)[-500:]) is None
problems = cluster.http.get_status(3).get('host', {}).get('problems', 'no status')
try:
    is_port_kept = not IS_BUSY and other_program.bind(('127.0.0.1', NEW_PORT))
except OSError:
    is_port_kept = True
problems = [problem for problem in problems if str(NEW_PORT) in str(problem)]
report_result(problems or is_port_kept or not cluster.has_output(0), f'after a restart: is_port_kept={is_port_kept} problems={problems} valid={cluster.has_output(0)}')
