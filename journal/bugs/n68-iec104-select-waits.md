# N68: an unconfirmed IEC 104 command delayed the next stage, and its own acknowledgement

- **Found by** a model tester of the clients. The fix of H3 had caused it.
- **Symptom:** with two replicas down, a master with select before execute shed its second stage 3 s late. A master with a t1 of 2 s had to close its connection.
- **Causes:** the reply to a select queued behind the pending command. A command's I frame was acknowledged only by its reply, or after t2.
- **Fix:** a select ends the earlier waits, with the reply for an unknown outcome. The setpoint that follows replaces theirs anyway. A command that has to wait is acknowledged at once.
- **Not chosen:** answering the select out of order. Replies carry no identifier, so a master would take it for the confirmation of its earlier command.
- **Tests:** `TestSelectDoesNotWaitForAnEarlierConfirmation`, `TestPendingCommandIsAcknowledgedAtOnce`; repro/interfaces/iec104_select_waits_for_earlier_write.py and iec104_command_unacknowledged_beyond_t1.py.
- **Cost:** one S frame per command. Without a fault, a command that a select follows within about 0.4 s is reported as unknown.
