#!/usr/bin/python3
"""Two sites are down. A third one's sources write over HTTP, Modbus and IEC 104 while its datagrams are lost, and afterwards.
Expected: each first write gets its protocol's reply for an unknown outcome, and sheds load once its offer arrives.
Each repeat is confirmed. The control skips the first writes."""
import time

from harness import firewall
from harness.cluster import Cluster
from harness.iec104 import IEC104Master, encode_setpoint
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS

SITE = 8
cluster = Cluster(12, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
cluster.kill_nodes([10, 11])
time.sleep(3)


def write_iec104_proposal(kilowatts: int) -> int:
    """Return the cause of the reply, with the negative bit."""
    master = IEC104Master(SITE)
    master.send_asdu(encode_setpoint(kilowatts))
    while (frame := master.receive_frame(10))[2] & 1 or frame[6] != 50:
        pass
    return frame[8]


WRITERS = {
    10000: lambda kilowatts: cluster.http.put_proposal(SITE, kilowatts).status,
    20000: lambda kilowatts: cluster.modbus.write_proposal(SITE, kilowatts),
    30000: write_iec104_proposal,
}
if not IS_CONTROL:
    replies = []
    for kilowatts, write_proposal in WRITERS.items():
        # Acknowledgements deliver a hold too, so dropping only the offers would not suffice.
        firewall.drop_datagrams([SITE], cluster.ids)
        dropped_at = time.monotonic()
        replies.append(write_proposal(kilowatts))
        time.sleep(max(0, dropped_at + 3.5 - time.monotonic()))
        assert firewall.count_drops(), 'no datagram was dropped'
        firewall.clear_rules()
        cluster.wait_for_output(kilowatts)
    audited = {entry['interface'] for entry in cluster.http.get_json(SITE, '/v1/audit')['entries'] if entry['outcome'] == 'unknown'}
    if (replies, len(audited)) != ([504, 11, 0x4A], 3):
        report_result(True, f'expected replies=[504, 11, 74] and 3 audited interfaces; got {replies} and {audited}')
replies = [write_proposal(kilowatts) for kilowatts, write_proposal in WRITERS.items()]
report_result(replies != [200, 0, 7], f'replies once offers arrive: expected [200, 0, 7], got {replies}')
