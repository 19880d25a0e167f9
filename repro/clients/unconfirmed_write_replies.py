#!/usr/bin/python3
"""Two replicas of a site are down. Its sources write over HTTP, Modbus and IEC 104, and again when the replicas are back.
Expected: each write sheds load at once and gets its protocol's reply for an unknown outcome. Each repeat is confirmed.
The control skips the first writes."""
from harness import *
import contextlib

cluster = Cluster(5, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
time.sleep(3)
cluster.kill_nodes([3, 4])
time.sleep(3)
site = next(i for i in range(3) if cluster.put_proposal(i, 1000)[0] == 504)


def write_proposals():
    """Return the replies. Those of IEC 104 are causes with the negative bit, and the output that was reported within 3 s of the command."""
    replies = [cluster.put_proposal(site, 10000)[0]]
    with socket.create_connection(('127.0.0.1', MODBUS_PORT + site), 10) as connection:
        connection.sendall(struct.pack('>HHHBBHHBI', 1, 0, 11, 1, 16, 0, 2, 4, 20000))
        reply = connection.recv(300)[7:]
        replies.append(0 if reply[0] == 16 else reply[1])
    master = IEC104Master(site)
    master.send_asdu(struct.pack('<BBBBHHBfB', 50, 1, 6, 0, 1, 2000, 0, 30000, 0))
    deadline = time.monotonic() + 3
    while (frame := master.receive_frame(10))[2] & 1 or frame[6] != 50:
        pass
    with contextlib.suppress(TimeoutError):
        while master.points.get(1000, [None])[0] != 30000 and (remaining_s := deadline - time.monotonic()) > 0:
            master.receive_frame(remaining_s)
    return [*replies, frame[8]], master.points.get(1000, [None])[0]


if not IS_CONTROL:
    replies, reported_kw = write_proposals()
    audited = {entry['interface'] for entry in cluster.get_json(site, '/v1/audit')['entries'] if entry['outcome'] == 'unknown'}
    if (replies, reported_kw, len(audited)) != ([504, 5, 0x4A], 30000, 3):
        report_result(True, f'expected replies=[504, 5, 74] after a report of 30000 kW, and 3 audited interfaces; got {replies}, {reported_kw} and {audited}')
cluster.start_nodes([3, 4])
cluster.wait_for_output(1000 if IS_CONTROL else 30000)
time.sleep(3)
replies, _ = write_proposals()
report_result(replies != [200, 0, 7], f'replies once the replicas are back: expected [200, 0, 7], got {replies}')
