"""Prints what scapy decodes in one session with the station on the port in argv[1]."""

import math
import sys

from iec104_master import FIRST_COMMAND_TYPE, OUTPUT_ADDRESS, Master, decode_point
from scapy.contrib.scada import iec104
from scapy.packet import Packet


def print_frames(title: str, frames: list[Packet]) -> None:
    print(title)
    for frame in frames:
        print(f"  {iec104.IEC104_IO_NAMES[frame.type_id]} cause={frame.cot} negative={frame.ack} station={frame.common_asdu_address}")
        for element in frame.io if frame.type_id < FIRST_COMMAND_TYPE else []:
            point = decode_point(element)
            time_tag = [point.time_tag.isoformat(timespec="milliseconds")] if point.time_tag else []
            print("   ", element.information_object_address, point.value, *point.quality, *time_tag)


master = Master("127.0.0.1", int(sys.argv[1]), timeout_seconds=30)
print_frames("interrogation", master.interrogate_station())
for kilowatts in (math.nan, math.inf, -1, 1_000_001):
    print_frames(f"execute {kilowatts}", master.send_setpoint(kilowatts, is_select=False))
print_frames("select 60000", master.send_setpoint(60_000, is_select=True))
replies = master.send_setpoint(60_000, is_select=False)
while master.points[OUTPUT_ADDRESS].value != 60_000:
    replies.append(master.receive_frame())
# The spontaneous report can precede the confirmation, so sort by cause.
print_frames("execute 60000", sorted(replies, key=lambda frame: -int(frame.cot)))
master.common_address = 2
print_frames("interrogation of another station", master.interrogate_station())
