# R12: pages gave outdated or wrong explanations

- **Found by:** a model tester of the pages, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| The owner of a hold was "down or cut off" while in maintenance | `owner_absent` only means counted out | The pages and `status` also read `in_maintenance` |
| The page of `up` explained a paused controller by an earlier fence | It kept each controller's last status for ever | A status is dropped with a new lease, a fault or a missing reply |
| A cut-off controller stated an ended block as current | Only the table of holds was dated | Every notice from the applied state is dated, and so is `status` |
| It also showed its old round trip | The last measurement never expires | The page says "unknown" without a recent decision |
| A stopped peer had a wrong clock or key for another minute | An observed problem always won over the roster | After 5 s it follows the roster's reason, as "seen earlier". Dropping it would hide the cause of a peer that seldom sends |

- **Tests:** `TestPageStatesNothingOutdatedAsCurrent` and `TestUpPageGivesNoEarlierReasonForAPausedController`, both in Chromium; `TestStatusCommandExplainsOutput`, `TestAbsencePrecedesAProblemThatIsNoLongerSeen`.
- **Cost:** none.
