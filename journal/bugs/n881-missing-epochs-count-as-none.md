# N881: a controller without the earlier epochs let an old table end an exemption

**Found by** a model tester of the operator's tools. One retention after a change, a site got a new disk. There, an outdated table gave a hospital a priority again, and a new feeder got the point of a deleted one.

- **Cause:** both guards of `config apply --feeders` took the epochs that the controller lacks for epochs without changes.
- **Fix:** a missing epoch can have made any exemption, and removed a feeder at any point. The first then needs `--base-epoch`, and a new feeder needs a stated point.
- **Option:** carrying all former points and the exemptions' epochs in each configuration would need no refusal, but another format.
- **Cost:** once a cluster has over 32 epochs, restarted controllers drop those beyond the retention, and then always require the points of new feeders.
- **Tests:** `TestTableOfTheSamePathEndsNoExemptionOfAMissingEpoch` and `TestNewFeederNeedsItsPointIfEarlierChangesAreUnknown`. The tester's script waits for the retention, 5 minutes, and is not in the repository.
- **Expected failure** for that cost: `TestKnownIssueTableWithoutPointsIsRefusedWithoutEarlierEpochs`.
