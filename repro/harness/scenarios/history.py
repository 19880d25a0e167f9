"""Decided slots that must stay readable."""
import time
from typing import NoReturn

from harness.cluster import Cluster
from harness.disks import BLOCK_SIZE_BYTES, CELL_SIZE_BYTES
from harness.faulty_device import find_device_block
from harness.http_client import Outcomes
from harness.script import report_result
from harness.timing import get_slot, wait_until

SLOTS_PER_BLOCK, SLOTS_PER_SEGMENT = BLOCK_SIZE_BYTES // CELL_SIZE_BYTES, 16384


def decide_slot(cluster: Cluster, i: int, kilowatts: int) -> int:
    """Propose kilowatts for 8 slots, and return the first decided one from the third on.

    A late host can make any slot refused.
    """
    first_slot = cluster.http.put_proposal(i, kilowatts, 8).body['first_slot']
    for slot in range(first_slot + 2, first_slot + 8):
        wait_until(lambda: cluster.http.get_json(i, f'/v1/slots/{slot}')['state'] in ('decided', 'refused'))
        if cluster.http.get_json(i, f'/v1/slots/{slot}')['state'] == 'decided':
            return slot
    raise RuntimeError(f'no slot from {first_slot + 2} decided {kilowatts} kW')


def wait_for_decisions(cluster: Cluster, i: int, kilowatts: int, slot_count: int) -> Outcomes:
    """Return the outcomes of slot_count consecutive slots that decided kilowatts and ended 1 s ago."""
    outcomes: Outcomes = {}

    def read_window() -> bool:
        nonlocal outcomes
        last_slot = get_slot() - 5
        outcomes = cluster.http.read_outcomes(i, last_slot - slot_count + 1, last_slot)
        return set(outcomes.values()) == {('decided', kilowatts)}

    time.sleep(slot_count / 4 + 1)
    wait_until(read_window, 60)
    return outcomes


def stop_after_history_block(cluster: Cluster, i: int, slot: int) -> int:
    """Stop controller i once it no longer writes to the history block of slot, and return that device block."""
    wait_until(lambda: get_slot() > (slot // SLOTS_PER_BLOCK + 1) * SLOTS_PER_BLOCK + 16, 30)
    cluster.stop_nodes([i])
    index = slot % SLOTS_PER_SEGMENT
    block = find_device_block(f'{cluster.get_data_directory(i)}/history-{slot - index}', index * CELL_SIZE_BYTES)
    assert block, f'slot={slot} has no device block'
    return block


def report_refused_decisions(cluster: Cluster, decided_slots: list[int]) -> NoReturn:
    """Report a bug if any controller returns one of decided_slots, which are sorted, as refused."""
    refused_counts = []
    for i in cluster.ids:
        outcomes = cluster.http.read_outcomes(i, decided_slots[0], decided_slots[-1])
        refused_counts.append(sum(outcomes[slot][0] == 'refused' for slot in decided_slots))
        print(f'controller={i} slot={decided_slots[0]} outcome={outcomes[decided_slots[0]]} '
              f'conflicting_decisions={cluster.http.get_status(i)["counters"]["conflicting_decisions"]}')
    report_result(any(refused_counts), f'expected 0 of {len(decided_slots)} decided slots to read refused; '
                  f'got {refused_counts} at controllers {cluster.ids}')


def run_across_segment_start(cluster: Cluster, start_s: float) -> int:
    """Restart cluster with its clocks just before start_s, the start of a history segment, and run until after it. Return a slot from that run.

    A segment with decisions at both ends counts toward the retention, so consecutive calls replace minutes of waiting.
    """
    cluster.kill_nodes()
    clock_offset_s = start_s - 4 - int(time.time())
    cluster.start_nodes(cluster.ids, clock_offset_s=clock_offset_s)
    cluster.wait_for_output()
    slot: int = cluster.http.get_status(cluster.ids[0])['slot']
    time.sleep(max(0, start_s + 1 - clock_offset_s - time.time()))
    return slot
