#!/usr/bin/python3
"""Two sites are down. A third one's sources write over HTTP, Modbus and IEC 104 while its offers are lost, and afterwards.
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


def write_proposals():
    """Return the replies. That of IEC 104 is the cause with the negative bit."""
    replies = [cluster.http.put_proposal(SITE, 10000).status, cluster.modbus.write_proposal(SITE, 20000)]
    master = IEC104Master(SITE)
    master.send_asdu(encode_setpoint(30000))
    while (frame := master.receive_frame(10))[2] & 1 or frame[6] != 50:
        pass
    return [*replies, frame[8]]


if not IS_CONTROL:
    firewall.drop_datagrams([SITE], cluster.ids, firewall.OFFERS)
    replies = write_proposals()
    assert firewall.count_drops(), 'no offer was dropped'
    audited = {entry['interface'] for entry in cluster.http.get_json(SITE, '/v1/audit')['entries'] if entry['outcome'] == 'unknown'}
    if (replies, len(audited)) != ([504, 11, 0x4A], 3):
        report_result(True, f'expected replies=[504, 11, 74] and 3 audited interfaces; got {replies} and {audited}')
    firewall.clear_rules()
    cluster.wait_for_output(30000)
replies = write_proposals()
report_result(replies != [200, 0, 7], f'replies once offers arrive: expected [200, 0, 7], got {replies}')
