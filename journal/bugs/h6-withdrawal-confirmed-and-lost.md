# H6: a withdrawal was confirmed and lost

- **Found by:** three model testers.
- **Symptom:** `DELETE /v1/proposal` got 200 during SIGTERM or while cut off, and the hold stood.
- **Cause:** a withdrawal had none of the checks of a proposal, and was stored only at the next cut-off.
- **Fix:** it has the same checks and the same confirmation. A site that has not verified its record stores a tombstone even if it knows of no hold.
- **Tests:** `TestProposalsAndWithdrawalsThatCannotActAreRefused`, `TestWithdrawalAtASiteWithAnEmptyDiskEndsAHoldThatItHasNotSeen`; the four scripts of H6 in repro/, such as `holds/withdrawal_lost_in_shutdown`.
- **Cost:** a withdrawal waits like a proposal.
