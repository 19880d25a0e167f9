# N195: a send that spans a slot boundary is charged to the first slot only

- **Found by** a model tester of the core, as a lead: twice, a site sent one datagram more than its budget. Lag in the tester's forwarder was not ruled out.
- **Cause:** such a datagram can leave in the second slot, whose budget did not count it.
- **Fix:** both slots are charged. That costs one datagram of budget for each such send.
- **Test:** `TestSendThatSpansABoundaryIsChargedInTheNextSlotToo`. The tester's two cases were not repeated.
