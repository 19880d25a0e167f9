#!/usr/bin/python3
# Runs alone: a master that is 100 ms late can exceed the breaker timeout.
"""Modbus masters act as breakers and meters, and 100 MW are ordered in each event. In the second half, the load is at
60%, 25% of the feeders export, 2% of the breakers fail, and 10% of the sites are killed or cut off during the rise.

Expected: 97.8 to 120 MW are off within 1.75 s of the first command, or under the faults 97.8 to 140 MW within 6 s.
No breaker opens twice, no exempt or exporting feeder opens, and all close once the order has ended and the sites have
returned. `record` gives the energy of the first half. --control omits the second half.
Options: --size=30 --events=4 --seed=1.
"""
import json
import math
import random
import tempfile
import time

from harness import firewall
from harness.cluster import Cluster
from harness.feeders import Switchgear, generate_feeders, write_feeder_table
from harness.script import BINARY, IS_CONTROL, get_option, report_result, run_program
from harness.timing import get_slot, poll_until

ORDER_KW, MIN_OFF_KW = 100_000, 97_800
# The fleet's load factor is measured at this interval.
SURVEY_INTERVAL_S = 16
size, event_count = get_option('size', 30), get_option('events', 4)
generator = random.Random(get_option('seed', 1))
sites = generate_feeders(generator, size)
with tempfile.NamedTemporaryFile(suffix='.csv') as table:
    write_feeder_table(table.name, sites)
    cluster = Cluster(size, size // 10, ['--zones', 5, '--feeders', table.name])
switchgear = Switchgear(cluster.modbus, sites, generator)
cluster.start_and_wait_for_output(0)


def inject_faults(rise_s: float) -> None:
    """Kill or cut off a tenth of the sites within 2 s. The first is a site with a command to open, if one has any."""
    ids = generator.sample(range(1, size), size // 10)
    poll_until(lambda: any(feeder.is_open_requested for feeder in switchgear.feeders), 1, 0.01)
    shedding_ids = [i for i in range(1, size) if i not in ids and any(feeder.is_open_requested for feeder in sites[i])]
    ids[0] = generator.choice(shedding_ids or ids[:1])
    for index, offset_s in enumerate([0, *sorted(generator.uniform(0, 2) for _ in ids[1:])]):
        time.sleep(max(0, rise_s + offset_s - time.time()))
        if generator.random() < 0.5:
            cluster.kill_nodes([ids[index]])
        else:
            firewall.isolate_nodes([ids[index]])


def run_event(has_faults: bool) -> list[str]:
    """Return the problems."""
    switchgear.redraw_loads(*((0.6, 0.02, 0.25) if has_faults else ()))
    time.sleep(1)
    rise_s, switchgear.longest_cycle_s = time.time(), 0
    cluster.modbus.write_confirmed_proposal(0, ORDER_KW)
    if has_faults:
        inject_faults(rise_s)
    max_off_kw, max_settling_s = (140_000, 6) if has_faults else (120_000, 1.75)
    time.sleep(max(0, rise_s + max_settling_s + 2.5 - time.time()))
    first_command_s = min((at for at in switchgear.command_times_s if at > rise_s), default=rise_s)
    off_kw, settling_s = switchgear.sum_off_kw(), max(switchgear.operation_times_s, default=0) - first_command_s
    print(f'has_faults={has_faults} off_kw={off_kw} first_command_s={first_command_s - rise_s:.2f} '
          f'settling_s={settling_s:.2f} longest_cycle_s={switchgear.longest_cycle_s:.2f}')

    cluster.modbus.write_confirmed_proposal(0, 0)
    firewall.clear_rules()
    cluster.start_nodes(cluster.list_others(cluster.processes))
    cluster.wait_for_output(0, timeout_s=40)
    conditions = {
        f'off_kw={off_kw}': MIN_OFF_KW <= off_kw <= max_off_kw,
        f'settling_s={settling_s:.2f}': settling_s <= max_settling_s,
        'a breaker stays open': poll_until(lambda: not any(feeder.is_open for feeder in switchgear.feeders), 5),
        'a breaker opened too often': all(feeder.opening_count <= (feeder.priority != 'exempt' and feeder.load_kw > 0)
                                          for feeder in switchgear.feeders),
    }
    return [problem for problem, holds in conditions.items() if not holds]


def compare_record(first_slot: int) -> list[str]:
    """Return a problem unless the event report gives the energy that the equipment has shed, by site and by feeder."""
    time.sleep(1)
    report = json.loads(run_program(BINARY, 'record', f'--config={cluster.config_path}', f'--from={first_slot}', '--json'))
    sums_mwh = [sum(row['shed_mwh'] for row in report[table]) for table in ('sites', 'feeders')]
    summary = f'recorded_mwh={sums_mwh} shed_mwh={switchgear.shed_mwh}'
    print(summary)
    return [] if all(math.isclose(mwh, switchgear.shed_mwh, rel_tol=0.05) for mwh in sums_mwh) else [summary]


first_slot = get_slot()
problems = [problem for _ in range(event_count // 2) for problem in run_event(has_faults=False)]
problems += compare_record(first_slot)
if not IS_CONTROL:
    switchgear.redraw_loads(0.6, 0.02, 0.25)
    time.sleep(SURVEY_INTERVAL_S)
    problems += [problem for _ in range(event_count // 2) for problem in run_event(has_faults=True)]
report_result(problems, f'expected every event within its limits, got problems={problems}')
