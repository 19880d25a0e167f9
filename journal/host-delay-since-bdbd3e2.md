# The longest host delay since bdbd3e2

In three real storms of 1,000 processes, the longest host delay rose from about 20 ms to 60 ms. It includes the duration of a vote's sync.
The guess was new blocking work on the event loop. Reading and profiling found none, and **the cause is not proven**.

One profile of each build, with 100 processes and t = 30 on three cores and a real disk, for 120 slots of a storm:

| CPU time, s | bdbd3e2 | Now |
|---|--:|--:|
| Event loop | 9.1 | 10.2, for 16% more datagrams |
| Syncs of votes | 1.9 | 3.3 |
| Syncs of the output journal | 0 | 0.05 |
| Reads of old history, for which the loop waits | On the loop | 0.03 |
| Garbage collection | 0.2 | 0.3 |

The likely cause is the shared disk. A vote writes more, and all controllers [sync their journal](bugs/d9-power-cut-restores-output.md) at once when the output starts to change.
Each new acceptor also allocates 2 MiB in its first 5 s. None of this is shared between real sites.

Five alternating pairs of runs had longest delays of 15 to 48 ms at bdbd3e2, and 19 to 76 ms now. They followed the steal time, up to 2 cores, so they decide nothing.
A storm of 1,000 processes on a tmpfs of an idle host would separate the disk from the rest.
