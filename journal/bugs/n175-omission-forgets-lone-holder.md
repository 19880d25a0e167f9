# N175: omitting the holders forgot a lone hold

- **Found by:** a model developer, while adding [N131](n131-lower-count-forgets-holders.md) to `spec/holders.pml`. No run on real processes has shown it.
- **Symptom:** a confirmed hold had lapsed without shedding, and `confirmation_count` then fell to 1. After a `resume`, a fall no longer waited for its absent group.
- **Cause:** the marker of N131 was set only at the change. A list that was omitted later, without a floor, still read as "none".
- **Fix:** omitting a list that has a site sets the marker too.
- **Tests:** `TestLoneHolderOutlastsTheOmissionOfTheHolders`; the variant `BROKEN_OVERFLOW_FORGETS_HOLDERS`.
- **Cost:** up to three bytes in such a state.
