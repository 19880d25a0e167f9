# N129: the event report's sites table used outputs of an unverified time

- **Found by** a model tester of `resume` and `rewind`, as a lead.
- **Symptom:** it showed a share as taken that the output table called unconfirmed.
- **Cause:** only the output table left out spans with `time_unverified`.
- **Fix:** both leave them out.
- **Tests:** `TestSpanOfAnUnverifiedClockGivesASiteNoOutput`.
- **Cost:** none.
