# N321: the manual did not say which count an unapplied hold needs

- **Found by** a model tester of the core, on real processes.
- **Symptom:** while the cluster was disarmed, one site asked for 200,000 kW, and `confirmation_count` then went to 2. That site alone shed the load once the cluster was armed. The manual said that rises need the new count, and exempted only load that was already shed.
- **Cause:** the manual. The hold was confirmed under a count of 1, with status 200, and a confirmed hold ends only by its source, its expiry, a release, a block or a removal.
- **Fix:** the manual says so. The engine is unchanged. Giving an unapplied floor the new count would lose a confirmed hold, as in [H11](h11-raised-confirmation-ends-hold.md). To end such a hold before it is applied, `release`, or `block` its site.
- **Tests:** `TestHigherConfirmationCountKeepsOnlyAnEarlierUnappliedHold`, and `holds/raised_count_keeps_confirmed_hold` in repro/. They also require that a later or withdrawn hold sheds nothing, and passed before.
