# N146: a rise that only failed sites applied ended without the restoration policy (partly fixed)

- **Found by:** the fault campaign, seed 13005848.
- **Symptom:** four of five sites crashed between the mark of a rise and its due slot. The fifth applied it, and then lost its disk. The request ended, and the output fell by 157,007 kW where a step of 27,783 kW was allowed.
- **Cause:** no census showed the rise as applied, so it was dropped.
- **Fix:** a controller that had the mark of a rise before it was due states that rise as applied. It writes that mark to its history at once, and reads it at a start.
- **Wrong guesses:** that the history already had the mark, which used to be written 2 slots later; and that the search could begin at the slot of the last output, whose record can be as late. The second failed 1 of 20 seeds.
- **Built and dropped:** counting the mark only for 4L+10 slots. An outage of 8 s then failed 20 of 20 seeds.
- **Tests:** `marked-rise-before-crashes.yaml` and `marked-rise-before-pauses.yaml` in testdata/campaign. Each failed with 20 of 20 seeds, and now with none. So do variants in which the fifth site stays down, or returns late with its disk. All runs were simulated.
- **Cost:** one more write of the history, without a sync, for each rise. If all sites stop between a mark and its due slot, the rise is shed afterwards although its request can have ended, as it already was if one site had reached that slot.

## What is left

The mark is on no surviving disk. These two runs leave the same votes, histories and outputs on the sites that return:

1. The certifier has all acknowledgements of the rise. The others crash before its certificate arrives. It applies the rise, and then fails.
2. The certifier crashes with the others, before the last acknowledgement.

In the second, no site could ever have applied the rise, and keeping it would shed load everywhere for an ended request. So it is dropped, and in the first the certifier restores its share early when it returns.
`applied-rise-is-forgotten.yaml` in testdata/known is that run. Letting it keep its own output instead would prolong a split. A restart also ignores the mark of a rise that directly follows an outage, because the history does not show whether that mark was late.

**Failed attempt:** a site that returns with an empty disk or a lost output states the rise as applied, and overrides the others. The scenario then passes with seeds 1 to 20, of which 6 failed.
But if all sites are killed for 15 s before the rise is marked, and one loses its disk, the ended order of 500,000 kW stays for its whole minimum hold with all 20 seeds. Without the attempt it is dropped (simulated).
