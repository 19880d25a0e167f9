# N915: the totals omit a site that loses its disk in an outage (open)

- **Found by** the fault campaign, seed 916208, once `feederaudit` no longer allowed 0 kW after a lost disk. All runs are simulated.
- **Symptom:** a site with open feeders restarts with an empty disk while four others crash with torn writes. The first totals afterwards
  have 95 MW and no unknown site, although at least 116 MW are off and no breaker has moved. 6 of 30 seeds show it, and 0 of 4 with a kept disk.
- **Cause:** not traced, and no fix was attempted.
- **Test:** testdata/known/totals-omit-a-site-that-restarts-empty.yaml, an expected failure.

## N917

In seed 1 of `campaign --feeders`, a site loses its disk two slots after an order, and inhibits follow. 47 s later, one of its breakers is open with the command `close`,
and its 17 MW are in no total, although docs/feeders.md calls it stranded. The reduced scenario shows that with 2 of 21 seeds. It is not traced.
`feederaudit` still allows 0 kW for a breaker that opened just before the loss of a disk, so no test shows it.

## N918 and N919

Two of 600 further runs of `campaign --feeders` failed. Neither is traced, or has a test.

| ID | Seed | Faults | Totals |
|---|---|---|---|
| N918 | 917443 | Full disks, a restart of three of four sites, and a trip | 36 MW count as shed while none is off. The earlier `feederaudit` rejects that too |
| N919 | 917361 | Two sites lose their disks every nine slots, beside inhibits | After the release they are 0 kW, while at least 49 MW are off |
