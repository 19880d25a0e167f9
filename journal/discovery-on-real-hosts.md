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

## 1,000 processes on one host

On one virtual machine of 32 cores, discovery fed itself. A changed slowdown makes every process rebuild its tree at once, which delays datagrams by up to 100 ms.
The meters took that for slow links, and changed the slowdowns again. Each figure is one run of `emergency/rise` for 56 slots, with a few diagnostic log lines added.
The changes are cumulative. Steal time varied from 0.01 to 0.8 cores, and was highest in the first three rows.

| Change | Cores | Late slots | Datagrams | Worst action, ms | Most links with a slowdown |
|---|--:|--:|--:|--:|--:|
| None | 12.6 | 26 | 7,257 | 1,000 | 416 |
| The meter uses the time of arrival, not of handling | 9.5 | 14 | 5,566 | 750 | 306 |
| It allows for the longest recent wait in the socket | 9.1 | 17 | 4,383 | 750 | 50 |
| One P unless the process is busy, and 1 ms of timer slack | 7.5, 4.4 | 15, 0 | 4,210, 3,196 | 500, 250 | 37, 0 |
| The link emulator's own lateness is deducted | 4.9, 4.5, 4.6 | 0, 0, 0 | 3,177, 3,188, 3,318 | 250 | 0 |

The last column covers about 20 sampled slots of each run. In the final state, `emergency/step` shed in 250 ms on 3.4 and 3.1 cores with no late slot.
72 slots of the storm took 4.1 cores and at most 122 ms, against 7.3 cores and 158 ms at first; that is too short for a p99.9.

- **One P.** With an idle second P, the runtime wakes a thread for each hand-over, and its monitor thread polls throughout each sync; that thread took 13% of the samples of 150 processes.
  From 9.1 cores, one P alone gave 5.6, 2 ms of timer slack alone 6.7, and both 4.3. Inline writes gave 4.8, but are not safe against a stalled disk.
  The cost: CPU-bound API requests share the loop's P until the process has used 10% of a core for a second. That delay was not measured. The launcher and the systemd unit set the timer slack.
- **The emulator** holds a datagram in the sending process, so a stalled process looked like a slow link. The lateness reaches the receiver through shared memory.
  It corrects only the meter's sample: the datagram is still late, and every reported latency includes that. Controllers that share a host without the emulator were not measured.
- Wrong guess: that the request records stall the votes. On tmpfs, the unchanged version still took 8.6 cores and had 11 late slots.

Still open: in `rise`, 6 to 21 second offers leave the heads up to 15 ms after their first ones. In 4 to 7 of the 10 rises the setpoint was then 1 to 107 kW short of
the confirmed request (40 to 400 MW) for one slot, so `shed_ms` is 500 although every action took 250 ms.

## A real partition and a real rise in delay

Ten machines at 074ee18, one run of 230 slots with the requests of `emergency/restore` and `max_excluded: 200`. While the requests rose, one machine was cut off for 6 s.
Later every machine's egress gained 10 ms for 12 s. The slowest of 160 rises was shed in 1,250 ms, outputs differed for 106 ms in all, and no healthy controller was counted out.
51 slots were late, 49 of them in a row under the added delay. No promise was violated.
