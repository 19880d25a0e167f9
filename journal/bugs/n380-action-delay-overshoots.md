# N380: the action delay kept rising after marks were on time again

- **Found by** a rerun of the benchmarks: the storm on 128 kbit/s with a budget of 64, 600 slots, seeds 74001 to 74003. All runs are simulated.
- **Symptom:** outputs differed for 13% of the time, up to 5.75 s in a row, and the action p99 was 3.5 s. No valid outputs differed. e768466 shows it too; bdbd3e2 does not.
  The first 60 slots of seed 74002 show the rise. Six runs with 100 to 400 sites do not.
- **Cause:** the action delay L rose with 12 late marks in 24 s, if one of them was in the last L+4 slots. That window grew with L, and a single late mark after a crash reopened it.
  The start and the first crashes made 14 marks late. L then rose from 3 to 11 although all later marks were on time, and to 14 after one more late mark.
  A restarted site applies its first slot about L slots after its start, and shows its old output, flagged invalid, until then. The storm restarts one every 2 s.
- **Fix:** beyond its first 2 added slots, that rule raises L only if at least two late marks follow the newest one on time. Only a certifier's draft changes, and leases are safe under any L.

| Rule for a further rise | Outputs differ in 200 slots of seed 74004 | Action p50 |
|---|---|---|
| A late mark in the last L+4 slots | 29.6 s | 2,751 ms |
| One since the newest on time: each crash still adds a slot | 6.9 s | 1,751 ms |
| Two since the newest on time | 0.16 s | 1,251 ms |

- **Measured:** in the three original runs, outputs differ for 0.42% of the time, at most 250 ms in a row. The action p99 is 1,251, 1,751 and 1,251 ms.
  Outputs are valid for 94% to 98% of the time; with bdbd3e2 they are for 67% to 71% in six runs of 200 slots, whose action p50 is 750 ms instead of 1,250 ms.
  Of 250 campaign runs with up to 150 sites, the same one fails before and after.
- **Cost:** late marks that alternate with marks on time add only 2 slots.
- **What is left:** the target of 0.1% is still missed, because of [N381](n381-wide-frames-delay-marks.md). Seed 74002 also still has single slots with different outputs, which were not traced.
- **Test:** `TestActionDelayStopsRisingOnceMarksAreOnTime`.
