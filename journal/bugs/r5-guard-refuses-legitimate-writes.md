# R5: the write guard refused legitimate writes

- **Found by** a model tester of the clients, and by a review of the journal.
- **Symptom:** a Modbus master that reconnected after each write got exception 6 for 5 of 10. A pooled HTTP client got 409 after a slow read. A source with two connections lost about a third of its writes.
- **Cause:** a write up to 10 ms before a connection opened counted as concurrent with it. A connection counted as idle while its reply was still in the send buffer. A repeat of the same value needed a proof of order too.
- **Fix:** that margin does not apply if the other connection closed within 250 ms of the opening. The server polls the delivery of a reply every 100 ms. An unchanged value needs no proof; the next change then needs one on every connection, because either can be the abandoned one.
- **Tests:** `TestMasterThatReconnectsAfterEachWriteIsServed`, `TestConnectionIsNotIdleWhileItsReplyIsInTransit`, `TestOnlyAnUnchangedValueIsAcceptedOnAlternatingConnections`; repro/interfaces/modbus_reconnect_after_write_refused.py and pooled_client_gets_409_after_slow_read.py.

A changed value on the other of two open connections must still be repeated. The server receives the same bytes at the same time whether
the master has just sent it, or sent it before its last write and TCP has retransmitted it. Accepting the first means accepting [the second](h13-delayed-write-replaces-newer.md).

In one run, a master writes 0 kW on connection A at second 0, which arrives at second 2, and 5,000 kW on B at second 1. In another, it writes 5,000 kW on B at second 1, and 0 kW on A at second 2.
Both connections stay open, so no probe differs either. HTTP and IEC 104 already accept the write if a reply in between proves its order.
A Modbus read proves nothing, because masters go on sending after a timeout. Trusting it would extend the remainder of H13 to Modbus, and trade a refusal for restored load.

Reading the send queues of all other connections at each accept would replace the polling, but costs up to 256 system calls for each of 1,000 connections per second.

So the refusal is a limit, which docs/guarantees.md states. `TestChangedValueOnTheOtherConnectionRunsWhenItIsRepeated` shows it. Accepting every rise was rejected:
with the values of the two runs swapped, it sheds load that the master has restored, until the master writes again.
