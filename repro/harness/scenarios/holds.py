"""Holds that must last, and holds that must end."""
import dataclasses
import threading
import time
from collections.abc import Iterable, Sequence
from typing import NoReturn

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import TextEdit, set_key, set_policy
from harness.script import IS_CONTROL, report_result
from harness.settings import MODBUS_OUTPUTS
from harness.timing import join_threads, run_in_parallel, sleep_until_offset, start_thread, wait_until


def start_policy_cluster(size: int = 7, max_faults: int = 2, policy: str = '', node_flags: Iterable[str] = (),
                         edit_text: TextEdit = str, init_flags: Sequence[str] = ()) -> Cluster:
    """Return a running cluster with policy, whose sites serve HTTP, Modbus and IEC 104."""
    cluster = Cluster(size, max_faults, init_flags, clients=dataclasses.replace(MODBUS_OUTPUTS, has_iec104=True))
    cluster.node_flags = list(node_flags)
    cluster.edit_cluster_file(lambda text: edit_text(set_policy(text, policy)))
    cluster.start_and_wait_for_output(0)
    return cluster


def start_with_hold(cluster: Cluster, holder: int, hold_kw: int) -> None:
    """Start cluster, and return 150 ms into a slot, at least 2 s after the output has risen to hold_kw."""
    cluster.start_and_wait_for_output(0)
    cluster.http.put_confirmed_proposal(holder, hold_kw)
    cluster.wait_for_output(hold_kw)
    time.sleep(2)
    sleep_until_offset(150)


def put_confirmed_proposals(cluster: Cluster, ids: Iterable[int], kilowatts: int) -> None:
    run_in_parallel(lambda i: cluster.http.put_confirmed_proposal(i, kilowatts), ids)


def start_proposals(cluster: Cluster, ids: Iterable[int], kilowatts: int) -> list[threading.Thread]:
    """Return one thread for each of ids, which repeats its proposal for up to 30 s until it is confirmed."""
    def repeat_proposal(i: int) -> None:
        wait_until(lambda: cluster.http.put_proposal(i, kilowatts).status == 200, 30)

    return [start_thread(repeat_proposal, i) for i in ids]


def lower_confirmation_count_after_event(cluster: Cluster, ids: Sequence[int], delay_s: float) -> None:
    """ids request 10,000 kW, except in the control, and then 0 kW. After delay_s, confirmation_count becomes 1."""
    for kilowatts in (0,) if IS_CONTROL else (10000, 0):
        put_confirmed_proposals(cluster, ids, kilowatts)
        cluster.wait_for_output(kilowatts)
    time.sleep(delay_s)
    cluster.cli.apply_edit(0, lambda text: set_key(text, 'confirmation_count', 1))


def report_output(cluster: Cluster, i: int, expected_kw: int, context: str = 'at the end') -> NoReturn:
    """Report a bug unless controller i shows expected_kw, valid or not."""
    summary = cluster.http.get_summary(i)
    report_result(summary['output_kw'] != expected_kw, f'{context}: expected output_kw={expected_kw}, got {summary}')


def report_fall_after_requests_end(cluster: Cluster, ids: Sequence[int], current_kw: int) -> NoReturn:
    """5 s after the output is current_kw, ids request 0 kW. Report a bug unless the output is 0 kW 15 s later."""
    cluster.wait_for_output(current_kw)
    time.sleep(5)
    join_threads(start_proposals(cluster, ids, 0))
    time.sleep(15)
    report_output(cluster, ids[0], 0, '15 s after every request fell to 0 kW')


def report_fall_after_partitioned_rise(isolated_ids: Sequence[int]) -> NoReturn:
    """Of the idle sites 20, 18, 5 and 8, two crash. The others raise their requests while isolated_ids are cut off."""
    cluster = Cluster(24, 4)
    idle_sites = [20, 18, 5, 8]
    relay_sites = cluster.list_others(idle_sites)
    cluster.start_and_wait_for_output(0)
    time.sleep(4)
    cluster.kill_nodes(idle_sites[:2])
    time.sleep(4)
    join_threads(start_proposals(cluster, relay_sites, 50000))
    cluster.wait_for_output(50000)
    if isolated_ids:
        firewall.isolate_nodes(isolated_ids)
    writers = start_proposals(cluster, relay_sites, 60000)
    time.sleep(4)
    firewall.clear_rules()
    join_threads(writers)
    report_fall_after_requests_end(cluster, relay_sites, 60000)


def report_hold_after_crash(cluster: Cluster, holder: int, hold_kw: int) -> NoReturn:
    """Kill holder. Report a bug if the output of controller 0 falls below hold_kw within 8 s."""
    cluster.wait_for_output(hold_kw)
    cluster.kill_nodes([holder])
    outputs_kw = cluster.modbus.list_outputs_kw(0, 8)
    print(cluster.http.format_status(0))
    report_result(min(outputs_kw) < hold_kw, f'after site={holder} crashed: expected {hold_kw} kW, got {outputs_kw}')


def report_fall_after_next_event(cluster: Cluster, i: int) -> NoReturn:
    """After 5 s at 0 kW, site i writes 50,000 kW and then 0 kW. Report a bug unless the output is 0 kW 12 s later."""
    cluster.wait_for_output(0)
    time.sleep(5)
    cluster.modbus.write_confirmed_proposal(i, 50000, timeout_s=20)
    cluster.wait_for_output(50000)
    cluster.modbus.write_confirmed_proposal(i, 0, timeout_s=20)
    time.sleep(12)
    report_output(cluster, i, 0, '12 s after every request fell to 0 kW')
