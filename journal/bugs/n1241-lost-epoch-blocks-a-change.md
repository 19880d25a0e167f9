# N1241: a lost epoch can still delay the outputs (open)

- **Found by:** CI, with `repro/resume/lost_scheduled_change_blocks_changes.py`, which had passed until then.
- **Symptom:** the only disk with a scheduled change is lost just after `resume`. The outputs are valid and the stage is `stable`, but `config apply` gets 503: "fetching the configuration of epoch 2".
  In 1 and 3 of the failed runs below, the outputs were instead still invalid after 20 s, in the stage `scheduled`, as a model-labelled review of them found.
- **Rate:** with 24 runs at once on real processes, the script failed in 3 of 12 runs at `8433c014`. At `5d674567`, about 80 commits earlier, it failed in 5, and 3 more had not ended after 40 s.
- **Cause:** the holder brings the scheduled epoch into force by its clock, states it, and is then lost. A controller forgets such an epoch once a later decision has a lower one,
  but needs the epoch's confirmed slot to compare. Probe replies omitted that slot while slots were decided. So those who heard of the epoch second-hand kept it for the fetch timeout of 30 s, and refused changes and roles.
- **Fix:** a reply also states the slot whenever its epoch is later than that of the decisions. In nine runs each on real processes, a wait of 30 s or a controller that was still fetching fell from 7 to 1. No run with the fix had the second.
- **What remains:** if the coordinators hear of the epoch before a decision has left the stage `scheduled`, nothing can supersede it. They wait out the fetch timeout, as for a holder that is only slow.
  An earlier end needs every member's statement that it lacks the epoch.
- **Test:** that script, unchanged, as an intermittent expected failure.
