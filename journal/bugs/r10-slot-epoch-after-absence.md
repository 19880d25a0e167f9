# R10: a returning controller gave slots the previous epoch

- **Found by:** a model tester of histories.
- **Symptom:** a site that was cut off during a change reported 28 later slots under the old epoch, until it had fetched the new one.
- **Cause:** the API took the newest held epoch for open-ended.
- **Fix:** while a controller is fenced, or fetches an epoch that can be in force, `/v1/slots` and `/v1/history` omit the epoch of the slots after the applied one. The status is read after the records, so that it covers them. A first fix covered only the fetch, and the script still found 26 slots: history can arrive before the first decision.
- **Tests:** `TestControllerThatLacksTheEpochInForceOmitsThatOfUnappliedSlots`; `history/slot_epoch_wrong_after_absence` in repro/.
- **Cost:** slots from just before the change also lack their epoch meanwhile. A data directory that is read offline at that moment still shows the old epoch.
