#!/usr/bin/python3
"""Edge sites shed and restore feeders behind firewalls, 40% of all sites behind NAT with random ports.

During the orders, all NAT addresses change, the fibre uplinks fail and return, and hubs crash.
Expected: each order opens exactly its load, each release closes all, and no running site is fenced or reports a
duplicate ID. --size=N sets the number of sites. --control omits the faults.
"""
import re
import time

from harness.grid import Feeder
from harness.script import IS_CONTROL, get_option, report_result
from harness.spokes import SpokeGrid
from harness.timing import measure_wait, start_thread

SIZE, FEEDER_KW = get_option('size', 15), 1000
CORE_COUNT = max(7, SIZE // 10)
grid = SpokeGrid(SIZE, CORE_COUNT, SIZE * 2 // 5, 2, [Feeder(site, FEEDER_KW) for site in range(CORE_COUNT, SIZE)])
first_hubs = [int(hub) for hub in re.findall(r'hubs: \[(\d+)', grid.cluster.read_cluster_file())]
problems = []


def apply_at_nat_sites(action):
    for i in [] if IS_CONTROL else grid.nat_ids:
        action(i)


def restart_hub():
    grid.start_sites(first_hubs[:1])
    time.sleep(3)


def check_step(name, inject_fault, kilowatts):
    """Inject the fault while an order or a release is on its way from an edge site."""
    command = ('order', kilowatts) if kilowatts else ('release',)
    injector = start_thread(lambda: IS_CONTROL or inject_fault())
    grid.run_command(CORE_COUNT, *command)
    injector.join()
    wait_s = measure_wait(lambda: grid.sum_off_kw() == kilowatts and not grid.list_sites_without_output(kilowatts), 10)
    time.sleep(3)
    print(f'{name}: wait_s={wait_s} off_kw={grid.sum_off_kw()} fence_count={sum(grid.count_fences().values())}')
    if wait_s is None or grid.sum_off_kw() != kilowatts:
        problems.append(f'{name}: off_kw={grid.sum_off_kw()}, expected {kilowatts} and valid outputs')


grid.start_cluster()
time.sleep(2)
initial_fence_counts, all_kw = grid.count_fences(), FEEDER_KW * len(grid.feeders)
check_step('address change', lambda: apply_at_nat_sites(grid.change_address), all_kw)
check_step('fibre cut', lambda: apply_at_nat_sites(grid.cut_fibre), 0)
apply_at_nat_sites(grid.repair_fibre)
check_step('hub crash', lambda: grid.cluster.kill_nodes(first_hubs[:1]), all_kw // 2 // FEEDER_KW * FEEDER_KW)
check_step('fibre return', lambda: apply_at_nat_sites(grid.return_to_fibre), all_kw)
check_step('hub return', restart_hub, 0)
# Every flow that carries no keepalives expires.
time.sleep(32)
check_step('hub crash after an idle time', lambda: grid.cluster.kill_nodes(first_hubs[-1:]), all_kw)
check_step('second address change', lambda: apply_at_nat_sites(grid.change_address), 0)

fenced_ids = [i for i, count in grid.count_fences().items() if count > initial_fence_counts[i] and i != first_hubs[0]]
reporting_ids = [i for i in grid.cluster.ids if 'duplicate_id' in grid.cluster.read_log(i)]
for i in fenced_ids[:3]:
    print(i, *re.findall('.*msg=fenced.*', grid.cluster.read_log(i))[initial_fence_counts[i]:][:3], sep='\n  ')
report_result(problems or fenced_ids or reporting_ids,
              f'problems={problems} fenced_ids={fenced_ids} duplicate_reporting_ids={reporting_ids}, expected none')
