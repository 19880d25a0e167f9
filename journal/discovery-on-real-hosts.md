# Link discovery on real hosts

Discovery from existing traffic was built in the simulator, whose jitter has a hard limit. Its first runs on 1,000 real processes were far worse than b1f4541.

| Storm on ten machines, whose tunnels add about 1.5 ms | Slots | p50, ms | Late | Datagrams | Action p50 | Cores | Weak controllers |
|---|--:|--:|--:|--:|--:|--:|--:|
| Any delay above the declared limit counts as late | 160 | 127.1 | 4 | 6,017 | 500 | 13.8 | 106 to 255 |
| Up to 4 ms more counts only through the mean of 8 slots, and gets no entry of its own | 60 | 105.3 | 0 | 3,899 | 250 | 6.6 | 36 to 47 |

One run each; the weak controllers were sampled during the first 15 s after a start. The mean delay lay right at the declared limit. Each link crossed it now and then, entered the roster,
and left it two slots later. A majority was never slow at once, so the network's slowdown stayed 0, but the schedule followed the slowest entry.

The margin that was kept is 3 ms, so that 6 ms more are still found within eight round trips. It is no dead band: a smaller delay of most links is still voted into the roster.
With it, 9 to 35 controllers stayed weak and the action delay stayed 2 in `emergency/step`, so a single link now gets an entry only from 5 ms.

Three more causes showed up in the same runs.

- **Building a tree** took 3.6 to 6.7 ms on a loaded host, before the decision was forwarded. With 1,000 processes on one busy host that was 26% of all CPU time,
  which delayed the hosts, which changed the slowdowns again. The shape is now cached and the senders are sorted as integers: 1.2 to 1.4 ms under the same load.
- **One slow sync at the start** marked an acceptor's disk as slow for 10 s. That fits the 36 weak controllers that remained, and kept the action delay at 2. Fast syncs now end the mark.
- **Request records** were synced at each change. In an emergency, 1,000 processes saturated their one disk. A controller now syncs them once per slot at most, between the votes, and for at most a tenth of the time.
