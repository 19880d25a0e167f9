# N1040: after a rewind, a feeder of an earlier event counted as shed

- **Found by** a model tester of the fix for N987, on real processes. For an order of 16 MW, 8 MW were off and the fleet stated 16, in 4 of 4 runs.
- **Cause:** a witness dropped a release slot that followed the current slot. The site had been down at that release, and the slot itself was set aside.
- **Fix:** if the site's report precedes the release, the witness states the slot after the rewind's. The rewind has moved the site's last output to its own slot, so that
  covers exactly the earlier openings. A witness also gives the rewound copy to its site before the first decision.
- **Option:** the slot of the witness's first decision. One that starts late would then strand feeders that the site has opened since the rewind.
- **Cost (derived):** if a witness has missed the site's return under the wrong clocks, the feeders that the site has opened since are stranded, and others shed that load again.
- **Tests:** `TestRewoundWitnessReportsAMissedReleaseAfterTheRewindSlot`; repro/rewind/rewind_drops_missed_release.py.
