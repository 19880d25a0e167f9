# N52: a renewed proposal expired while its reply waited

- **Found by** a model tester of the clients. The fix of H3 had caused it.
- **Symptom:** with two replicas down, a program renewed a proposal of 2 s after each reply. The whole cluster shed and restored its load every 3 s.
- **Cause:** the reply waited 3 s for a confirmation, whatever the proposal's lifetime.
- **Fix:** the reply to an expiring proposal above 0 kW waits at most for half of its slots. A field protocol's hold does not expire, so it needs no such limit.
- **Wrong guess:** the first limit had no minimum, and the audit then got 504 for proposals of one or two slots without a fault. The limit is now at least 0.8 s while the roster lists a write quorum.
- **Second fix:** the tester then showed that the example's relay, which waits for each reply, still shed its later stages 3 s late. Without a write quorum that is listed and answers, every reply now comes
  when the write's first slot begins. An earlier one would make a client that repeats at once spin.
- **Tests:** `TestConfirmationTimeoutFollowsTheLifetime`, `TestListedReplicasThatDoNotAnswerAreNoReachableWriteQuorum`; repro/interfaces/renewed_proposal_expires_during_wait.py and example_relay_waits_for_unconfirmed_write.py.
- **Cost:** on slow links, a proposal of a few slots can get 504 without a fault, as in N48. One of under four slots can still lapse once, before its dead replicas are unlisted.

A client that waits for each reply still sends its next value up to 3 s late, or 0.8 s over Modbus, until the absence of its replicas is noticed.
