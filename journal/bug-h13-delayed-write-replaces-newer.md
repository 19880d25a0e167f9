# H13: a delayed write of 0 kW replaced a newer one

- **Found by** a model tester of the clients, and by a review of the journal.
- **Symptom:** a retransmitted 0 kW replaced 5,000 kW if it had `Expect: 100-continue`, or directly followed STARTDT act. So did one from the controller's own address, or within 250 ms. Pipelining behind a read, tried during the fix, did too.
- **Cause:** the guard took its own last write as proof that a request was newer, even if that write followed the request. Clients on its own address, and concurrent ones, needed no proof.
- **Fix:** an HTTP proof is the last write before the header was read, and counts only if bytes arrived after the previous request. STARTDT con counts only if the first I frame had not arrived by then. The exemption of the own address is gone, and that for concurrent requests covers only a rise.
- **Tests:** `TestReplyThatFollowsARequestDoesNotProveItCurrent`, `TestCommandThatDidNotWaitForTheStartConfirmationDoesNotReplaceALaterOne`, `TestConcurrentWriteRunsOnlyIfItAsksForNoLess`, `TestOnlyAnUnchangedValueIsAcceptedOnAlternatingConnections`; repro/clients/stale_write_behind_interim_reply.py.

Byte counts order a request and a reply exactly. The kernel's times cannot, because they are up to 20 ms late.

Cost: local programs that share a source and keep their connections open now get the same 307, 409 or exception 6 as remote ones.

What remains:

- A client that pipelines, or does not wait for STARTDT con, can have the second part held back by its own kernel until the first is acknowledged. It then arrives after the
  reply, with the same bytes as a new request. Refusing it would refuse every switch to a standby connection.
- A higher HTTP proposal can overtake a lower one if it arrives within 200 ms of its connection's last reply, and its client is still connected. Such requests are concurrent.

`TestKnownIssueStaleWriteRunsBehindAPipelinedRequest` and `TestKnownIssueStaleCommandRunsBehindAnUnawaitedStart` deliver the segments of the first case.
