# Why `blackout` returns late on real processes

The simulator returns to service in 1.4 s, and 1,000 real processes on 32 cores took 2.6 to 3.7 s.
These runs have about the same density: 140 processes with t = 30 on 4 cores of a busy host, with the partition and the restart of all. The builds ran alternately.

| Build | Repair to service, ms | Restart to live, ms |
|---|---|---|
| bdbd3e2 | 1,653, 1,635, 1,319 | 1,874, 1,889, 1,589 |
| 1fb2fd03 | 1,648, 1,575, 1,580 | 2,401, 1,957, 1,953 |
| With site keys, derived at the start | 2,353, 2,064, 2,093 | 2,918, 3,499, 2,614 |
| The same with 70 processes | 1,558 | 1,362 |

A profile of the third build shows all cores busy for 2.2 s from the first start: about 57 ms per process. So the time is the host's, which starts 35 controllers on each core. A site starts one.

No part dominates. Key agreement took 15%, opening the data directory 8%, building the engine 6%, Go's package initialization 6%, and the event loop 22%.
Key agreement has since been moved out of the start, which these runs do not include. With a file of 1,000 sites, a start takes about 75 ms, of which a quarter parses YAML.

## A cheaper start

On 1,000 processes and 32 cores, service returns about 0.5 s after the last process has started, in steps of one slot. The starts took 1.9 to 2.2 s.

| Change | Share of a restart's profile, or gain by itself |
|---|---|
| The stored configuration is decoded once, not three times, and an unchanged file is not compared field by field | 16% before |
| The launcher passes the controllers as CSV instead of JSON | 6% before |
| The first collection waits for 16 MB | 7% of a start's CPU time |
| On branch `next-cpu` only: memory is released 3 s later, and no secrets are derived before the controller is live | 13% of a start's CPU time, for 2 MB more meanwhile |

| Build | Repair to service, s | bdb42379, alternately |
|---|---|---|
| 46b5c8e9 | 2.15, 1.92, 1.86 | 2.63, 2.64, 2.65 |
| 0ecbfa28 | 2.17, 1.92, 2.15 | 2.74, 2.56, 2.38 |
| `next-cpu`, on a slower machine | 1.89, 2.39 (with steal time), 1.63 | 3.11, 2.88, 3.10 |

**The limit of 2 s is thus met in half of the runs.** Page faults are 27% of a start. It also builds two trees, of which the first serves only the schedule's digest.
