# S20: outputs are invalid for 1,250 ms, or a controller is disarmed

**Found by** the campaign, in 16 seeds. It is **partly fixed**; [stall-rules.md](../stall-rules.md#what-is-left) lists the rest.

The exact 1,250 ms is no clue: the recovery check ends a run at the fifth invalid slot.

**Cause (5008610):** before it refuses a slot after a standing setpoint, a coordinator waits for offers as long as round 1 allows. That limit assumed a typical value, but this one had 132 bytes.
Round 1 timed out while the proposals were still being sent. The late slot then delayed the next certificate, so all outputs were invalid for one slot at the end of each request.

**Fix:** that wait ends earlier by the time that the longer value needs.

**Measured (simulated):** outputs were invalid in 15 of 300 slots before, and in none on 6 seeds after.

**Cost:** with a long value, a starved host has less time for its offer before the slot is refused. A refusal lowers no floor.

**Test:** `TestRefusalWithALongValueIsDecidedInItsFirstRound`.

## Schedules without a margin

| Cause | Fix | Test |
|---|---|---|
| In large clusters on mixed links, the schedule just fitted its action delay. Long values or polls then made one mark in six late, for good. Only tight budgets raised the delay, and only from 12 late marks in 96 slots | Three lapses in 96 slots without a crash add two slots, unless the links need only one. The cluster tries to do without them once in 1,024 slots | `TestRepeatedLapsesWithoutACrashRaiseTheActionDelay` |
| A head took a slot for a steady one, and its certifiers did not. The head dropped their certificate, and its whole group was disarmed for 49 ms (14000365) | It forwards a certificate of the slot itself in a second verdict | `TestHeadOfASteadySlotForwardsALaterCertificateOfThatSlot` |
| Catch-up delivered a slot's record just before its decision. The record has no due slot, so it counted as overdue, and disarmed the controller (13001746, 53000509) | Such a record only clears `valid`. Of 62 runs, 15 had failed; those 15 pass | `TestRecordWithoutItsValueDoesNotDisarmUnderALongActionDelay` |
| Declared loss lengthens the leases, but discovered loss did not. A burst then ended one site's lease (9602245) | Three lossy links make the action delay at least 2 | `TestLinksThatLoseMoreThanDeclaredLengthenTheLeases` |

**Measured (simulated),** as valid outputs in the last 100 slots: 6002138 rose from 83% to 100%, 6000066 from 85% to 100%, and 9600375 from 86% to 97%. 9602245 passes on 8 of 8 seeds.
So does 5006825, since the fixes of [backlogs](../skipped-slots.md); which of those cured it was not isolated.

**Cost:** requests act 500 ms later for up to 256 s, or 250 ms later while the loss lasts. With a scheduled delay of one slot, lapses still raise nothing, so that pauses do not slow the reference link.

The first version took some crashes for lapses, and two acceptance tests failed. A mark can count a controller out a slot before the late one, so the comparison now uses the roster.
On tight links too, the single late mark of a crash no longer counts (`TestSingleLateMarksOfCrashesRaiseNoActionDelayOnTightLinks`).

## A burst of loss on a bare quorum

- **Symptom:** 8 sites with t=3 dead, on links of 100 ms with 1% loss in bursts of 100 ms, failed the recovery check.
- **Cause:** the three coordinators propose at the same time, so one burst drops all proposals to one acceptor. The quorum needs that acceptor, and only the prepared ballot was ever proposed again.
  The instance then took over 1 s, and the next one lacked an output.
- **Fix:** in that state, a coordinator sends its gathered proposal once more after a hop.
- **Cost:** up to t+1 datagrams per coordinator and gathered round, only while a committee of at most 16 on long links lists a bare quorum. Nothing is added without a fault.
- **Test:** `TestBareQuorumRecoversUnderBurstsOfLoss`.

| Simulated | Failed runs | Valid outputs, with the crash |
|---|--:|--:|
| Before | 21 of 200 | 98.0% |
| **Proposals are retransmitted** | 1 of 200 | 99.0% |
| Reports too; not kept, because it fails as often | 2 of 400 | 99.05% |
| 11 sites with t=5 and declared links, before | 3 of 24 | 94.6% |
| The same, after | 0 of 24 | 97.4% |

**Left:** seed 168, in which bursts hit one acceptor three times within 2 s while the roster changes. `TestKnownIssueBurstsInvalidateOutputsWithMaxFaultsDead` now searches from seed 160 on, because none of its former 60 seeds fails.
