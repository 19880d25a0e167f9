# N770: the storm on 1,000 real processes missed 150 ms

- **Found by** a comparison with 55b1d67d on one host: 29 and 67 of 120 slots were late, at 8.7 cores instead of 5.1. Steal time was not noted.
- **Method** of all runs below: `gridpact run scenarios/storm.yaml --slots 120 --seed 6402`, on 32 otherwise idle cores, with the data in memory. The two builds of each pair alternate, three times each.

| Build | Median decision, ms | Slowest, ms | Cores |
|---|---|---|---|
| 55b1d67d | 94, 94, 98 | 106, 130, 123 | 4.9, 5.0, 5.3 |
| The build of the report | 99, 101, 110 | 121, 124, 141 | 5.4, 5.9, 6.4 |
| A later build | 100, 114, 100 | 115, **297**, 130 | 5.3, 7.0, 5.5 |
| The same without the syncs at each rise | 101, 95, 99 | 118, 122, 130 | 5.7, 4.9, 5.4 |
| 55b1d67d, again | 95, 95, 94 | 117, 122, 117 | 5.0, 4.7, 4.6 |
| With the fixes of holds, replies and feeders | 99, 99, 100 | **182**, 110, **178** | 5.2, 5.3, 5.4 |

- **Result:** the report did not repeat. The run with 297 ms lost 1.9 cores to other tenants of its host, and the other five of that pair at most 0.3.
  So a host without spare capacity probably explains the report too. No run had a violation.
- **Wrong guess:** that the replacement of `birth` and the checkpoint's sync at each rise ([SP3](sp3-unrecognized-backups.md), [SP10](sp10-resume-loses-rise.md)) caused it. Their cost is within the spread of the runs. But the data was in memory: on a real disk [they did](../syncs-per-change.md) make most slots late.
- **What is left:** two runs of the last row had one slot in round 3, without steal time. That is not traced. Simulated, neither build has a late slot in 18 runs of 200 slots. Nor did six later real runs of 400 or 480 slots, with the seed 6403.
  The fixes since 55b1d67d cost about 5 ms and a tenth more CPU time in this storm, so a crowded host reaches its limit sooner. They stay, because each prevents a lost order or a wrong output.
- **Test:** repro/scale/storm_misses_deadline.py repeats the method, as an intermittent expected failure. It needs an idle host, so CI omits it.
