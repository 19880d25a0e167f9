# N223: a stale copy that bdbd3e2 had rewound ended a hold

- **Found by:** a model tester of the fix of [N60](n60-late-rewind-after-upgrade.md).
- **Symptom:** three members stored 70,000 kW under a wrong clock, and were rewound after the upgrade. The output fell to a valid 0 kW.
- **Cause:** bdbd3e2 had lowered the fourth, stale copy's version to the rewind's slot, which counted as correct and so won.
- **Fix:** such a version has lost its order, so the merge keeps the requests of both copies, and the higher one of each source, as bdbd3e2 did.
- **Tests:** `TestUnrewoundHoldOutlastsAStaleCopyThatWasRewound`; repro/upgrade/late_rewind_loses_confirmed_hold.py.
- **Cost:** if the late copy is the stale one, and the site has not run since the rewind, an ended hold counts again.
