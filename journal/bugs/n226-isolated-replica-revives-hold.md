# N226: a replica that had also missed the registration revived a hold

- **Found by:** a model tester of the fix of [N117](n117-stale-replica-revives-withdrawn-hold.md).
- **Symptom:** that of N117, if the replica stored the hold while it got no decisions.
- **Cause:** it had seen no state with that holder, and so took the hold for an unregistered one.
- **Fix:** two or more missed states count as such a state, as a restart does.
- **Test:** `TestReplicaThatMissedARegistrationAndAWithdrawalDoesNotReviveTheHold`.
- **Cost:** that of N117 now also applies if the fourth member has missed decisions.
