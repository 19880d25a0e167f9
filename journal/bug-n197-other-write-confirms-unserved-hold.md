# N197: another source's write confirms a hold that the output does not cover

- **Found by** a model tester's reading of the code. It was shown in lockstep, but not on real processes.
- **Symptom:** a site's offers are lost for over 4 s, so a hold times out. A second source's write is confirmed. A repetition of the hold is then confirmed at once, at an output of 0 kW. If the site fails, that hold never acts.
- **Cause:** a hold whose client has timed out must not delay other writes. Their confirmation also cleared its pending write.
- **Fix:** it stays pending, and its repetition waits like a change.
- **Cost:** that repetition is replicated again.
- **Test:** `TestAnotherSourcesWriteDoesNotConfirmAnUnservedHold`.
