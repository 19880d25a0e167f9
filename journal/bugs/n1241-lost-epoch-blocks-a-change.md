# N1241: a lost epoch can still block a further change (open)

- **Found by:** CI, with `repro/resume/lost_scheduled_change_blocks_changes.py`, which had passed until then.
- **Symptom:** the only disk with a scheduled change is lost just after `resume`. The outputs are valid and the stage is `stable`, but `config apply` gets 503: "fetching the configuration of epoch 2".
  In 1 and 3 of the failed runs below, the outputs were instead still invalid after 20 s, in the stage `scheduled`, as a model-labelled review of them found.
- **Rate:** with 24 runs at once on real processes, the script failed in 3 of 12 runs at `8433c014`. At `5d674567`, about 80 commits earlier, it failed in 5, and 3 more had not ended after 40 s.
- **Cause:** not traced. The controller has heard of an epoch that no disk has. Whether the refusal ends later is not measured.
- **Not attempted.**
- **Test:** that script, unchanged, as an intermittent expected failure.
