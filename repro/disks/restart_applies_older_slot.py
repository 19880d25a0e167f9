#!/usr/bin/python3
"""The output rises in every slot. A site loses the verdict of slot s-1, and its pulls of that verdict are delayed by 0.5 s.
It applies slot s, crashes, restarts at once with its disk, and loses the next verdicts for 1 s. The answer to a delayed pull arrives.
Expected: the restarted site never shows a slot before its stored one, so its output does not fall.

--control drops the pulls instead of delaying them.
"""
import itertools
import struct
import time
from typing import NamedTuple

from harness import links
from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS
from harness.timing import get_slot, poll_until, sleep_until_offset, start_thread

KIND_PULL, KIND_VERDICT, KIND_MASK, PAYLOAD_OFFSET = 6, 8, 0x1f, 28
SLOT_S, STEP_KW, TRIAL_COUNT = 0.25, 1000, 8
# These times count from the start of slot s.
LOSS_START_S, PULL_DELIVERY_S, ANSWER_END_S, LOSS_END_S = 0.1, 0.3, 0.32, 1.2


class FaultSchedule(NamedTuple):
    site: int
    slot_start: float


class ScheduledForwarder(links.PacketForwarder):
    """Takes one FaultSchedule as its rule."""

    def schedule_packet(self, packet):
        now, (site, slot_start) = time.time(), self.rules[0]
        sender, receiver = (port - API_PORT for port in struct.unpack_from('>HH', packet, 20))
        kind, offset_s = packet[PAYLOAD_OFFSET] & KIND_MASK, now - slot_start
        is_previous_slot = -SLOT_S <= offset_s < 0
        if sender == site and kind == KIND_PULL and is_previous_slot:
            return None if IS_CONTROL else slot_start + PULL_DELIVERY_S
        if sender == site and kind == KIND_PULL and PULL_DELIVERY_S - 0.01 <= offset_s < PULL_DELIVERY_S:
            return None
        is_loss_period = LOSS_START_S <= offset_s < LOSS_END_S and not PULL_DELIVERY_S <= offset_s < ANSWER_END_S
        return None if receiver == site and kind == KIND_VERDICT and (is_previous_slot or is_loss_period) else now


def write_rising_proposals():
    for step_count in itertools.count(1):
        sleep_until_offset(150)
        start_thread(cluster.modbus.write_proposal, 0, step_count * STEP_KW)


def run_trial():
    """Return the successive Modbus outputs of the restarted process."""
    cluster.wait_for_output()
    slot = get_slot() + 4
    network.set_rules([FaultSchedule(site, slot * SLOT_S)])
    time.sleep(slot * SLOT_S + LOSS_START_S - time.time())
    poll_until(lambda: cluster.http.get_json(site, '/v1/output')['output']['slot'] >= slot, 0.2, 0.002)
    time.sleep(0.005)
    cluster.kill_nodes([site])
    cluster.start_nodes([site])
    return [(elapsed_ms, output) for elapsed_ms, output in cluster.modbus.trace_output(site, 2) if output and output.has_output]


links.PacketForwarder = ScheduledForwarder
network = links.Network()
cluster = Cluster(7, 1, ['--zones', 7], clients=HTTP_OUTPUTS)
site = cluster.list_others(cluster.committee)[-1]
cluster.start_and_wait_for_output(0)
start_thread(write_rising_proposals)
time.sleep(2)
fall_count = armed_count = 0
for _ in range(TRIAL_COUNT):
    trace = run_trial()
    stored_kw = trace[0][1].kilowatts
    if lower_outputs := [output for _, output in trace if output.kilowatts < stored_kw]:
        fall_count, armed_count = fall_count + 1, armed_count + any(output.is_armed for output in lower_outputs)
        print(f'(elapsed_ms, (kilowatts, is_valid, is_armed, has_output)): {trace[:5]}')
report_result(fall_count, f'expected no output below the stored one, got one after {fall_count} of {TRIAL_COUNT} restarts, armed after {armed_count}')
