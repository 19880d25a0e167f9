# OU3: a request from before a release sheds load after it

- **Found by:** model testers of the record of requests, of the documented limits and of the clients, on real processes.
- **Symptom:** the output rose after a release, although no client had written since. There were four causes.

| Trigger | Cause | Fix |
|---|---|---|
| A site states its holds for one `release --absent`, and then misses later releases | It took any partial release within 10 s for the one that had counted it | The state names the completed command. Any other one ends all the site's requests |
| The site is counted out of that command, and another of its sources writes (found while fixing) | The new bound looked like proof that the site was counted | While a partial release is pending, the site's offers name only the slot that it has seen |
| A clock 1 s ahead, hidden by a one-way delay | The release waits only for clocks within their bounds | A write counts from the earliest time that the clock's frame allows |
| A proposal waits in the socket of a stalled controller | It counted from its acceptance | It counts from its arrival, or from the stall's start if a later segment can hide that |

- **Rejected:** refusing all writes while the clock's uncertainty exceeds its bound. A newly slow link would then shed nothing. Now only a write near a release is affected.
- **Wrong guess:** that a wait below one slot is harmless. A release gets its reply when it is decided, which can be a few milliseconds into its slot.
- **Cost:** 1 to 3 bytes in the state after a partial release. `release --absent` waits for the early cut-offs, as `release` does.
  A proposal that only may precede a release ends with 504 or 503, and must be repeated.
- **Tests:** `stage/requests/missed_slots_test.go`, `TestRequestThatIsReadAfterAStallCountsFromItsStart`, and in `repro/holds`: `proposal_survives_release_between_absent_releases.py`,
  `rewritten_hold_survives_release_absent.py`, `hidden_clock_offset_lets_write_survive_release.py`, `stalled_proposal_survives_release.py`.
