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
