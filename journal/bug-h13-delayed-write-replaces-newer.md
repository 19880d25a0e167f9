# H13: a delayed write of 0 kW replaced a newer one

- **Found by** a model tester of the clients, and by a review of the journal.
- **Symptom:** a retransmitted 0 kW replaced 5,000 kW if it had `Expect: 100-continue`, or directly followed STARTDT act. So did one from the controller's own address, or within 250 ms. Pipelining behind a read, tried during the fix, did too.
- **Cause:** the guard took its own last write as proof that a request was newer, even if that write followed the request. Clients on its own address, and concurrent ones, needed no proof.
- **Fix:** an HTTP proof is the last write before the header was read, and counts only if bytes arrived after the previous request. STARTDT con counts only if the first I frame had not arrived by then. The exemption of the own address is gone, and that for concurrent requests covers only a rise.
- **Tests:** `TestReplyThatFollowsARequestDoesNotProveItCurrent`, `TestCommandThatDidNotWaitForTheStartConfirmationDoesNotReplaceALaterOne`, `TestConcurrentWriteRunsOnlyIfItAsksForNoLess`, `TestOnlyAnUnchangedValueIsAcceptedOnAlternatingConnections`; repro/clients/stale_write_behind_interim_reply.py.

Byte counts order a request and a reply exactly. The kernel's times cannot, because they are up to 20 ms late.

Cost: local programs that share a source and keep their connections open now get the same 307, 409 or exception 6 as remote ones.

## Second fix

A client that pipelines, or does not wait for STARTDT con, can have the second part held back by its own kernel until the first is acknowledged.
That acknowledgement travelled with the reply, so the write looked new. This file had wrongly called the two cases indistinguishable.

If a request can have been retransmitted, and its host has written on another connection meanwhile, the server now acknowledges it and waits before it replies. The held part then arrives first.
`TestStaleWriteThatItsKernelHeldBackDoesNotRun` shows that on both protocols, with real retransmissions. Such a read or STARTDT act waits two round trips and 20 ms.
Answering the next write with 307 instead would cost no wait, but would refuse clients that work today.

A model tester then pipelined a withdrawal behind a write that waited for its confirmation. The late reply counted as proof, although an outage had held both.
Input that arrives while a handler runs now counts as pipelined, and a retransmitted reply proves nothing: `TestWithdrawalPipelinedBehindAWaitingWriteDoesNotReplaceANewerWrite`.

## What remains

- The second part can be lost once more. In one run, a client sends a read and a write at second 0, and they arrive at seconds 5 and 5.2. In another, it sends the read at second 5, and the write 0.2 s after the reply.
  The server receives the same bytes at the same times. Refusing the second would refuse every switch to a standby connection. Two hosts that share a token get no such wait.
- By reading, the same holds if the outage ends before the waiting reply is retransmitted, and the pipelined write arrives after that reply was sent.
- A higher HTTP proposal can overtake a lower one if it arrives within 200 ms of its connection's last reply, and its client is still connected. Such requests are concurrent.

`TestKnownIssueStaleWriteRunsBehindAPipelinedRequest` and `TestKnownIssueStaleCommandRunsBehindAnUnawaitedStart` deliver the segments of the first case.
