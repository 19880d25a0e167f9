# R3: `record` denied an event

- **Found by:** model testers of the operator's tools and of earlier leads.
- **Symptom:** "No record shows an output above 0 kW", with exit status 0: after a power cut, after one site's reboot with a clock 20 s behind, and with `--ids` of a site that was cut off.
- **Cause:** the report took missing evidence for evidence of absence. The last journal entry before a power cut got a span of zero length, and the time after it counted as untaken.
  Only the slots, which are synced every 30 s, could show that a request was applied. The cluster's output was that of any site with the highest applied slot, even a slot in the future.
- **Fix:** the last entry has a span of one slot. For 35 s after it, the share is unconfirmed unless the site was counted out. The journal also proves an application.
  The cluster's output is a valid site's. Without one, the newest applied output counts only if a majority of the members show an output, or the previous slot decided it. Otherwise the report says "unknown", for the requests too.
- **Rejected:** using the decided output when only a cut-off site was read. A decided output may never have been certified, so that would invent events. The conclusions name it as decided.
- **Tests:** `TestLastSyncedOutputHasASpanAfterAPowerLoss`, `TestJournalAloneShowsThatARequestWasApplied`, `TestSiteWithAWrongClockDoesNotSetTheOutput`, `TestCutOffSiteAloneLeavesTheOutputUnknown`;
  `reports/record_denies_event_before_power_cut`, `reports/record_event_erased_by_clock`, `reports/record_subset_denies_event`.
- **Cost:** `crashed` can begin up to 250 ms late.
