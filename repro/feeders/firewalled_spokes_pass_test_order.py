#!/usr/bin/python3
"""Twenty metered spokes reach the five core sites, but not each other. Each has one feeder.
Expected (G1): `order --test` and the available load agree with what a real order of all load opens. --control omits the firewall."""
import json
import tempfile
import time

from harness import firewall
from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT
from harness.timing import poll_until

FEEDER_KW, CORE_COUNT, SIZE = 2000, 5, 25
spokes = range(CORE_COUNT, SIZE)
with tempfile.NamedTemporaryFile('w', suffix='.csv') as inventory:
    inventory.write('name,zone,address,acceptor,metered\n')
    inventory.writelines(f'controller-{i},zone-{i % CORE_COUNT},127.0.0.1:{API_PORT + i},{"yes" if i < CORE_COUNT else "no"},{"yes" if i in spokes else "no"}\n'
                         for i in range(SIZE))
    inventory.flush()
    grid = Grid(SIZE, 1, [Feeder(site, FEEDER_KW) for site in spokes], ['--inventory', inventory.name])
firewall.create_table()
if not IS_CONTROL:
    firewall.drop_datagrams(spokes, spokes)
grid.start_cluster()
time.sleep(8)
order_kw = len(spokes) * FEEDER_KW
result = grid.cluster.cli.run_with_address(0, 'order', order_kw, '--test', '--json', check=False)
inoperable_count, available_kw = json.loads(result.stdout).get('inoperable_count') or 0, grid.get_fleet()['available_kw']
grid.send_order(order_kw)
poll_until(lambda: grid.sum_off_kw() == order_kw, 8)
off_kw = grid.sum_off_kw()
actual, expected = (result.exit_status, inoperable_count, available_kw), (int(off_kw < order_kw), (order_kw - off_kw) // FEEDER_KW, off_kw)
report_result(actual != expected, f'(exit status, inoperable_count, available_kw)={actual}, expected {expected}')
