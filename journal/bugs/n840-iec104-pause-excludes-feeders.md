# N840 and N843: the site misjudged which commands an IEC 104 gateway had

Found by a model tester of the fix for [N708](n708-dead-gateway-blocks-order.md), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After a pause of 3 s, all feeders of a working gateway stayed on for the rest of the event | IEC 104 sends only changes, so every gateway looked silent. One unread `open` made all its feeders unreachable, and no read followed | A started connection with nothing to send, and nothing unacknowledged, counts as a poll every 4 s |
| A gateway that failed without a FIN stopped an order at the window's limit | A write to the socket counted as a read | An `open`, and every command behind it, counts once the master's TCP has acknowledged it |

Rejected: letting any read at the site end the mark, because a second gateway's polls would hide a dead one. Waiting for the
acknowledgement of the I frame, because a working master may delay that for t2, which is 10 s.

**Cost (derived):** two engine calls every 4 s for each connection. A gateway that fails without a FIN counts as silent only 10 s after its last such poll.

**Tests:** `TestMasterWithoutChangesCountsAsPolling`, `TestOpenCountsAsReadOnceTheMastersHostHasIt`; in repro/feeders, iec104_pause_excludes_all_feeders.py and cut_iec104_gateway_blocks_order.py.
