# N271: under the backoff, a gap of the history was never fetched

- **Found by** a model developer, in simulations of [N169](n169-long-delay-exceeds-the-clock-bound.md).
- **Symptom:** behind 225 ms, a controller still lacked one decision after 200 s, although its peers had it. Outputs were valid.
- **Cause:** in slots of one parity, a new gap goes before one whose fetches have failed. The backoff fetches in every second slot, and late decisions opened a new gap in each. For half of the controllers, the old gap never had a turn.
- **Fix:** the preference alternates with the fetches, not with the slots. Failures fell from 3 of 20 seeds to none of 30.
- **Wrong guess:** splitting the newest gap resets the turn of the one before. Keeping that turn left the same 3 failures.
- **Cost:** none was measured.
- **Test:** `TestLateDecisionsDoNotStarveAnOpenGapUnderTheBackoff`.
