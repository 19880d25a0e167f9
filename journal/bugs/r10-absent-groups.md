# R10: `absent_groups` named sites whose replicas all ran

- **Found by:** a model tester of histories.
- **Symptom:** it named each crashed or restarted site for a few slots.
- **Cause:** it listed every site that the newest census did not state.
- **Fix:** a site is named if the roster lists no read quorum for it, or if it was also unstated 10 slots earlier. A running site was omitted while an absent member of its group was named, which caused [N153](n153-status-omits-running-site.md).
- **Tests:** `TestStatusNamesNoSiteThatIsOnlyTimingOutOrVerifying`; `history/absent_groups_names_present_sites` in repro/.
- **Cost:** a group that cannot verify its copies is named 2.5 s later.
