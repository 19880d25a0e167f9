# N54: the repetition of an unconfirmed write was confirmed after a missed release

- **Found by:** a model tester of the promises, in the fix of [N37](n37-rewrite-after-missed-release.md).
- **Symptom:** a site got its datagrams 550 ms late. Its master got exception 5, and repeated the write after an operator's release. That was confirmed, the site crashed, and the output stayed at 0 kW.
- **Cause:** the repetition shared the confirmation of the first write. What the replicas had stored began before the release, and so had ended.
- **Fix:** such a repetition has its own ID. It waits for the change before it, and for the decision before its own first slot. If a decision ends the run, the acknowledgements so far are discarded, and the write is replicated anew.
  That also covers a rewrite beside another source's unconfirmed change, which had the same gap.
- **Rejected:** treating each such repetition as a change. A master that writes in every slot would then cause replication in every slot, for good.
- **Tests:** `TestRepetitionOfAnUnconfirmedWriteOutlastsAMissedRelease`; `commands/repeat_confirmed_after_missed_release` in repro/.
- **Cost:** the repetition can wait for one more decision.
