# N91: the text of a 504 named healthy replicas

- **Found by** a model tester.
- **Symptom:** with two replicas cut off, the reply to a write could name all four members of the group.
- **Cause:** it named each member that lacked the site's newest record, which a later write can have changed a moment before.
- **Fix:** it names only replicas that are also unlisted, or have left records unanswered. If those are not the cause, it says that the site's disk or the replicas have not finished.
- **Test:** `TestExplanationOfAnUnconfirmedWriteNamesNoHealthyReplica`.
- **Cost:** none.
