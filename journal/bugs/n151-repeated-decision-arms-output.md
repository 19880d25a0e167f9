# N151: an output was armed without an event

- **Found by:** the fault campaign with permanent kills, seed 61000144.
- **Symptom:** the status showed an armed, invalid output, although the last `output` event said that it was disarmed.
- **Cause:** a repeated decision can state more skipped slots than its first copy, which extends the time for which the output is armed. The engine updated the output only for a new value, so the event waited for the next update, at most until the next slot.
- **Fix:** a repeated decision with skipped slots updates the output too.
- **Left:** by reading, a catch-up batch that adds the output to a known decision can delay the event in the same way. No run has shown that.
- **Test:** `repeated-decision-arms-output.yaml` in testdata/campaign, which fails without the fix with its first seed.
- **Cost:** no datagram; one more update of the output for each such decision.
