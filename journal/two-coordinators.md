# Losing two coordinators in one slot

With one coordinator left, no acceptor sees two equal proposals. Round 2 starts at 117 ms, and the slot takes 212 ms.
All figures are simulated: `scenarios/two-coordinators.yaml`, 2,400 slots, of which 120 lose two coordinators.

| Option | Misses | Slowest slot | Datagrams in a calm slot |
|---|---|---|---|
| Wait for the window | 120 | 238 ms | 4,584 |
| A shorter window | Not run: round 2 would have to start by 55 ms, before a sound round 1 has ended | | |
| Five coordinators, accept on three | 0 | 130 ms | 4,756 |
| Two standbys that join on an alert | Not built: two primaries, and the third with both standbys, are disjoint quorums | | |
| An acceptor opens round 2 when a proposal stays unmatched for one hop past its due time | 0 | 145 ms | 4,584 |

The last option is the default. One proposal proves that the collection is over and the hosts are running, so the timeout can be short
without firing on a general stall. The report carries the survivor's proposal, so round 2 needs no new collection. Its price is paid only in
the slot that is hit: everyone pulls twice, for up to 12,400 datagrams.

Five coordinators are faster in that slot, but exceed the target of 4,700 datagrams in all others. They remain as `first_round_coordinators: 5`.

On a link with no delay the timeout was 2 ms, and fired on clock skew alone. A hop now counts as at least 6 ms in every timeout.

On real processes the 6 ms of margin are not enough: with emulated links on one host, 17 of 40 attacked slots took 150 to 178 ms, most of them without steal time.
With five coordinators, 37 of 40 took under 140 ms, in a run with far more steal time. The default stays at three, because five exceed the datagram target in every slot.
