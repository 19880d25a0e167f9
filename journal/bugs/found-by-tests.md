# Bugs found by the acceptance tests

All runs are simulated, in `internal/lab/acceptance`. The random campaign had missed the first two: it checks
progress only after the faults have ended, and its outages are short.

## One wrong clock stopped depth 2 for everyone (fixed)

- **Symptom.** With one of 100 controllers 30 ms, 40 ms or an hour off, every later slot stayed at depth 1 at every
  controller. No promise was broken, so the checker passed the run.
- **Found by** `TestAwkwardPeerCannotStallTheRestAndIsNamed`, which requires marks while the fault lasts.
- **Cause.** The controller was fenced, but followed the committee's time and acknowledged, so it stayed listed. It used no
  certificate, because its wall clock was not verified. It therefore acknowledged level 0, and a certificate proves only the
  lowest level plus 1.
- **Fix.** It uses certificates by the middle of its clock frame, which has the same error bound (`getVerifiedTime`). Not
  acknowledging would also work, but would count out a controller that holds every decision.

## An hour without a quorum stayed open (fixed)

- **Symptom.** Service came back, but 150 s after the repair only 2,404 of the 14,400 slots had an outcome.
- **Found by** `TestServiceReturnsAfterAnHourWithoutAQuorum`. The trace showed closing attempts of 8 slots, one every 6 slots.
- **Cause.** A fetch covers 1,024 slots, and a stalled controller fetches every 8 slots. Once the gap was longer than 1,024,
  each fetch split off the 8 oldest slots as a gap of their own, until the table of 64 gaps was full. Also, a batch reset a
  gap only if it ended inside it, so a leader repeated for 16 slots an attempt over slots that it already held.
- **Fix.** The remainder joins the adjacent older gap, and any overlap resets a gap. The hour now closes within 60 s.

## A reported decision was missing after a power cut with t acceptors down (fixed)

- **Symptom.** n=21, t=4: one controller reported slot 16, the cluster lost power, and 4 acceptors stayed down. No running
  controller had the slot: promise 2.
- **Found by** the power cut test, which moves the cut through the time of the decision.
- **Cause.** The history is synced in the background, so the decision survived only as votes. All 7 remaining acceptors had
  restarted, so closing needed 10 of 11 replies.
- **Fix.** A slot for which a majority reports the same accepted ballot is chosen, and needs no closing quorum. Other slots of
  the outage still wait for the acceptors that are down. So does a decision of which fewer than a majority of votes is reachable.

## The offer of a returning controller costs a round (fixed at the top level, open below it)

- **Symptom.** n=3: the first or second slot after a restart took 3 rounds with nothing down.
- **Found by** `TestThreeControllersSurviveEachCrash`.
- **Cause.** Coordinators propose once all listed controllers have offered. The offer of a controller that is back but still
  unlisted reached one coordinator before that moment, and another after it.
- **Open.** The same race exists below a relay. With seed 3, `TestTornTailRecoversByItself/offset_ms=30` has four returning
  controllers, and the three coordinators of slot 13 propose three values. The slot takes 3 rounds.

## Wrong guesses

- The first version took slot results from `Options.OnSlot`, and reported a pending coordinator chain and missing marks. Those
  rows are provisional. The tests now read `slots.csv`.
- The process heap grew by 10 MB during the hour without a quorum. It includes the lab's open rows. The test now takes from the
  heap profile only what the protocol packages allocated, which grows by less than 256 kB for 7 controllers.
- A full disk does not stop votes at once: they went on for 3 slots, until a write failed.

## What found nothing

The unit and property tests passed at their first run. They failed on 11 of 12 deliberate one-line defects; the twelfth is in
a branch of `GetBackupParent` that none of the 276 tested trees needs. Fuzzing found nothing in 1.0 million bodies, 0.56
million envelopes and 9,583 engine scripts of 4 kB.
