# N149: a short overload disarms the outputs for 11 s

- **Found by:** a simulated emergency of 150 controllers on 128 kbit/s, without a fault. All sites lower their holds in each of 18 slots.
- **Symptom:** the outputs stay disarmed, with their load shed, long after marks have resumed. With 8 of 12 seeds, one is disarmed over 5 s after the emergency. With 3 of them, no controller applies any of 40 slots.
- **Cause,** traced with seed 9: the overload interrupts the marks, so the states from slot 98 on are withheld, and the action delay rises from 5 to 15. The first census after the gap, in slot 115, lowers the floor only to an earlier setpoint, which no site requests any more.
  So the withholding lasts until the second, in slot 127. That slot is due in slot 142.
- **Why the wait stays:** a withheld output stems from ended requests, and would shed load at a controller whose output is lower.
- **Not attempted:** applying a withheld state where it lowers the output. Controllers with different outputs would then disagree on whether to apply it.

## Preventing the gap

Values of 88 bytes made each slot take about 300 ms. The action delay rose only from a backlog of three slots, and a draft takes about eight slots to come into force behind one.
By then the leases had ended.

**Fix:** the delay rises from a backlog of two slots, by three for each, unless a failed round explains the backlog. The withholding is unchanged, and still follows any longer overload.

| Rule | Valid outputs in the last 50 slots | Mean action delay with three coordinators crashing every 20 s, on 128 kbit/s |
|---|--:|--:|
| Before | 47% | 4.2 |
| From two slots | 93% | 5.7 |
| The same, with drafts for the oldest slot that can still take one | 93% | Not run |
| The last, rising to 15 at once | 87% | Not run |
| **From two slots, without a failed round** (20 seeds; the others had 10) | 96% | 4.2 |

**Cost:** the mean action delay in those 50 slots is 12.2 instead of 10.7.

**Test:** `TestShortOverloadDoesNotDisarmTheCluster`.

**Left:** the backlog takes over 8 s to recede, and single sites are fenced meanwhile. The scenario first passed the whole recovery check on 20 of 20 seeds, by chance.
After unrelated changes, 3 failed it by 0.3 to 0.6 s (`TestKnownIssueShortOverloadDisarmsSingleSites`).

The reasons of an unlisted or disarmed controller now name overloaded or slow links too (`TestReasonsForLateAcknowledgementsNameTheSlowLinks`, which fails without either addition).
`TestEachReasonOnOverloadedLinksNamesThem` fails without any one of the five reasons that name the links, or without the text for a raised action delay.
- **Cost:** there is no fix, and so no cost of one.

Since the fixes of [N380](n380-action-delay-overshoots.md) and N390, none of 60 seeds of the short overload leaves a site disarmed. The likely cause was the action delay's overshoot.
Its expected failure is now the regular test `TestShortOverloadDisarmsNoSiteAfterwards`.
