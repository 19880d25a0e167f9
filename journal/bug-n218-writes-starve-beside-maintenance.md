# N218: continuous writes stayed unconfirmed while a replica in maintenance was off

- **Found by** a model tester of the core, as a lead: 35 of 396 writes got 504, against 12 after a kill. In simulation, two sites that write in every slot stopped confirming altogether.
- **Cause:** the further datagram of [N148](bug-n148-continuous-writes-stay-unconfirmed.md) needed an unreachable replica, and one in maintenance counts as reachable.
- **Fix:** an unlisted or unresponsive replica suffices. With five unconfirmed publications, a replica that has had no turn for five slots gets that datagram in any case.
- **Wrong guess:** counting unanswered records was not enough, because the dead replica was never sent one.
- **Test:** `TestContinuousWritesAreConfirmedWhileAReplicaInMaintenanceIsOff`.
- **Cost:** still at most one further datagram per controller and slot. The simulated emergency `rise` has the same busiest slot and time to shed on reference, tiered and narrow links.
