# N27: a blocked site never confirmed a withdrawal

- **Found by:** a model tester of [the quorum rule](../hold-quorums.md), which had caused it.
- **Symptom:** each got 504, which tells a client to repeat it. By the code, the site also published a version in every slot.
- **Cause:** a blocked site confirms no write, but accepted the withdrawal as one.
- **Fix:** the block has ended the request, so the withdrawal succeeds at once. An unconfirmed write forces versions only while a client can be waiting.
- **Tests:** `TestBlockedSiteConfirmsAWithdrawalAndStopsPublishing`; `commands/blocked_site_never_confirms_withdrawal` in repro/.
- **Cost:** none.
