# N218: continuous writes stayed unconfirmed while a replica in maintenance was off

- **Found by** a model tester of the core, as a lead: 35 of 396 writes got 504, against 12 after a kill. In simulation, two sites that write in every slot stopped confirming altogether.
- **Cause:** the further datagram of [N148](n148-continuous-writes-stay-unconfirmed.md) needed an unreachable replica, and one in maintenance counts as reachable.
- **Fix:** an unlisted replica suffices.
- **Test:** `TestContinuousWritesAreConfirmedWhileAReplicaInMaintenanceIsOff`.
- **Cost:** by the rule, still at most one further datagram per controller and slot.

Two attempts to also cover a listed replica that stores nothing failed. Counting its unanswered records did nothing, because it was never sent one.
A record for every replica that had had no turn for five slots added traffic to overloaded links, and a seed of the scenario `withholding-after-overload` then failed.
So that case is left on links below the reference budget, by reading. The others keep their bursts since [N215](n215-several-masters-get-exception-5.md).
