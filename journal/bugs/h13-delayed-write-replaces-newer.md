# H13: a delayed write of 0 kW replaced a newer one

- **Found by** a model tester of the clients, and by a review of the journal.
- **Symptom:** a retransmitted 0 kW replaced 5,000 kW if it had `Expect: 100-continue`, or directly followed STARTDT act. So did one from the controller's own address, or within 250 ms. Pipelining behind a read, tried during the fix, did too.
- **Cause:** the guard took its own last write as proof that a request was newer, even if that write followed the request. Clients on its own address, and concurrent ones, needed no proof.
- **Fix:** an HTTP proof is the last write before the header was read, and counts only if bytes arrived after the previous request. STARTDT con counts only if the first I frame had not arrived by then. The exemption of the own address is gone, and that for concurrent requests covers only a rise.
- **Tests:** `TestReplyThatFollowsARequestDoesNotProveItCurrent`, `TestCommandThatDidNotWaitForTheStartConfirmationDoesNotReplaceALaterOne`, `TestConcurrentWriteRunsOnlyIfItAsksForNoLess`, `TestOnlyAnUnchangedValueIsAcceptedOnAlternatingConnections`; repro/interfaces/stale_write_behind_interim_reply.py.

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

## Third fix

A review of the remainder found three cases that the server can tell from a current write. Each test fails without its fix.

| Case | Fix | Test |
|---|---|---|
| The write arrives after the reply was sent, but before its client has it | A reply proves the order only if the client's host had acknowledged it when the write was read | `TestReplyThatItsClientHasNotReceivedProvesNoOrder` |
| The newer write comes from another address with the same token, as over a redundant LAN | An HTTP write makes the idle connections of every host wait for held input | `TestHeldWriteDoesNotReplaceOneFromAnotherHostOfItsSource` |
| The old connection is accepted only after the newer write | It waits too | `TestConnectionThatIsAcceptedAfterAWriteCanHaveHeldInput` |

Cost: after any HTTP write, the next read on each connection that has been idle for 200 ms waits two round trips and 20 ms. That wait held its lane, and so delayed other clients; it no longer does.

## What remained after the third fix

In each pair of runs, the server receives the same segments at the same times. Refusing the second would refuse every switch to a standby connection, or to another one of a pool.

| The write is stale | The write is current | Expected failures |
|---|---|---|
| A client sends a read and a write at second 0. They arrive at seconds 5 and 5.2, and the reply between them | It sends the read at second 5, and the write 0.2 s after the reply | `TestKnownIssueStaleWriteRunsBehindAPipelinedRequest`, `TestKnownIssueStaleCommandRunsBehindAnUnawaitedStart` |
| It pipelines the write at second 0.1, behind one that waits for its confirmation. It gets that reply at second 0.5, and the write arrives at second 0.7 | It sends the write at second 0.7 | `TestKnownIssueStaleWriteRunsBehindAWaitingWrite` |

A higher HTTP proposal can also overtake a lower one if it arrives within 200 ms of its connection's last reply, and its client is still connected.
That client awaits both replies at once, so the requests are concurrent, and either order is correct.

## The cause, and its removal

All three fixes narrowed one wrong inference: that a request which arrives after a reply was sent after it. Now only what a request **contains** is proof:
the handshake of its connection, an IEC 104 N(R), or the `redirected_at` query of a 307. The byte counts, the retransmission counts and the wait for held input are deleted.
The three expected failures above are regular tests.

| Option for the current write in the right column | Result |
|---|---|
| HTTP: take the 307 itself as proof for the connection's next request | Wrong for two pipelined writes |
| HTTP: only the query | A client that repeats without following the redirect would be refused forever |
| HTTP: only close the connection | A pool of over 10 idle connections would exceed Go's limit of redirects |
| HTTP: both | **Chosen.** One redirect suffices with a pool of 12 |
| IEC 104: keep STARTDT con as proof for a rise | Not built: a stale rise is a wrong answer too, and it needs the deleted code |
| IEC 104: send an I frame with STARTDT con | **Chosen.** Only a command that is sent before the master reads that frame must be repeated |
