#!/usr/bin/python3
"""Two sites are down. A third one's sources write over HTTP, Modbus and IEC 104 while its offers are lost, and afterwards.
Expected: each first write gets its protocol's reply for an unknown outcome, and sheds load once its offer arrives.
Each repeat is confirmed. The control skips the first writes."""
from harness import *

SITE = 8
cluster = Cluster(12, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
cluster.kill_nodes([10, 11])
time.sleep(3)


def write_proposals():
    """Return the replies. That of IEC 104 is the cause with the negative bit."""
    replies = [cluster.put_proposal(SITE, 10000)[0], cluster.write_proposal(SITE, 20000)]
    master = IEC104Master(SITE)
    master.send_asdu(struct.pack('<BBBBHHBfB', 50, 1, 6, 0, 1, 2000, 0, 30000, 0))
    while (frame := master.receive_frame(10))[2] & 1 or frame[6] != 50:
        pass
    return [*replies, frame[8]]


if not IS_CONTROL:
    cluster.drop_offers(SITE)
    replies = write_proposals()
    assert cluster.count_drops(), 'no offer was dropped'
    audited = {entry['interface'] for entry in cluster.get_json(SITE, '/v1/audit')['entries'] if entry['outcome'] == 'unknown'}
    if (replies, len(audited)) != ([504, 11, 0x4A], 3):
        report_result(True, f'expected replies=[504, 11, 74] and 3 audited interfaces; got {replies} and {audited}')
    cluster.clear_rules()
    cluster.wait_for_output(30000)
replies = write_proposals()
report_result(replies != [200, 0, 7], f'replies once offers arrive: expected [200, 0, 7], got {replies}')
