# N130: the shares of more than `max_excluded` crashed sites were called unconfirmed

- **Found by** a model tester of `resume` and `rewind`, as a lead.
- **Symptom:** the event report had no `NOT TAKEN` for the largest outages.
- **Cause:** since N63, a crash counts only if the marks count the site out, and that many crashes end the marks.
- **Fix:** in a slot without marks or a valid output, the crashed sites count as absent if they and those last counted out exceed `max_excluded`. Later marks that include a site still refute its crash.
- **Tests:** `TestCrashesThatDisarmTheClusterAreUntaken`.
- **Cost:** a site that runs on a failed disk during such an outage reads as untaken, if the report ends before the next marks.
