# N197: another source's write confirms a hold that the output does not cover

- **Found by** a model tester's reading of the code. It was shown in lockstep, but not on real processes.
- **Symptom:** a site's offers are lost for over 4 s, so a hold times out. A second source's write is confirmed. A repetition of the hold is then confirmed at once, at an output of 0 kW. If the site fails, that hold never acts.
- **Cause:** a hold whose client has timed out must not delay other writes. Their confirmation also cleared its pending write.
- **Fix:** it stays pending, and its repetition waits like a change.
- **Cost:** that repetition is replicated again.
- **Test:** `TestAnotherSourcesWriteDoesNotConfirmAnUnservedHold`.

## A late repetition

A model tester of the clients then showed it on real processes without a second source. A master repeated its command 4.5 s after the first, and got a positive termination at 0 kW.
A repetition waits for the ID of the earlier write, and a decision from before its first slot took that write's client for timed out. The newest write of a source now decides whether a client waits.

`TestLateRepetitionOfAnUnservedHoldIsNotConfirmed` fails without the fix. repro/holds/late_repeat_confirms_unserved_hold.py showed the bug in 3 of 3 runs before, and in none of 3 after.
By the rule, a write that replaces such a hold can delay the replies to other sources until its first slot is decided.
