# Where a slot's time goes

The reference storm on 1,000 real processes, which is the product's full size. They shared one 32-core AMD EPYC virtual machine, with emulated links and the data on a tmpfs.
No cluster of machines was available, so a "machine" below is a controller process. Each figure is the median of three runs of 400 slots at `ebad818c`:

    python3 repro/benchmarks/slot_phases.py BINARY scenarios/storm.yaml --slots 400

Times are milliseconds from the slot's start: the median slot, and in parentheses the slowest 1%. Each column has its own median, so the columns do not add up.

| Phase | Limit | First | Half | 90% | Last | Long tail | Last ÷ limit |
|---|---|---|---|---|---|---|---|
| Has the decision | 78.7 | 64 (76) | 88 (99) | 96 (107) | 101 (113) | 4.8 (9.3) | 1.3 (1.4) |
| Knows that all have it | 131.1 | 164 (473) | 178 (491) | 180 (496) | 244 (499) | 6.7 (97) | 1.9 (3.8) |
| Has applied it | 131.1 | 250 (500) | 250 (500) | 250 (500) | 250 (500) | 0 (0) | 1.9 (3.8) |

**The limit** is the [roofline](../docs/lower-bounds.md#time) of the links: collect, commit and spread, in 26.2, 26.3 and 26.2 ms. The proof needs one more collection and one more broadcast.
It binds designs with these phases, and leaves out loss and faults. The bare floor of any protocol is 19.5 ms.

Until 90% have the decision, which takes 96 ms, the mean controller spends:

| On | Time | Share | Measured by |
|---|---|---|---|
| Computing, with its system calls | 0.75 ms | 0.8% | The run time of its threads, from `schedstat` |
| Waiting for a core | 8.4 ms | 9% | Their time in the run queue, from `schedstat` |
| Sending | At most 2.3 ms | 2% | Its 292 bytes of the whole slot, at 1 Mbit/s |
| The disk | 0 ms | 0% | The share of samples with a thread in state D. A tmpfs has no fsync cost, so a real disk is not measured |
| Waiting for datagrams | 85 ms | 88% | The rest. The decision's chain has 8 hops, which take 48 ms at the links' mean delay |

## Why the last ones are last

- **Decision:** the host. In 378 to 381 of 400 slots, the last controller had a longer host delay than the median one, which had 7 ms. In 7 or 8 it had more hops than 90% of the others, and in at most 1 it had lost a datagram.
- **Proof:** waiting for others. The slowest slots end near 500 ms at all percentiles, which matches the 300 ms for which the certifiers await a crashed or paused site; the storm has such a fault every second.
  A last mark at 244 ms matches the request for a lost verdict. Neither was traced slot by slot.
- **Action:** all controllers act at one instant, so there is no tail. On this shared host, the median is the slot's end.

## Beyond the host's limit

`scenarios/growth/national.yaml` has 2,500 sites 20 ms apart, 40% of them on LTE, while 250 fail. On the same host at `e84cf10c`, as the median of three runs of 120 slots:

| Phase | First | Half | 90% | Last | Long tail |
|---|---|---|---|---|---|
| Has the decision | 115 (143) | 161 (212) | 181 (248) | 199 (315) | 16 (170) |
| Knows that all have it | 637 (3,186) | 657 (3,234) | 674 (3,268) | 1,008 (3,497) | 226 (909) |
| Has applied it | 1,000 (1,250) | 1,000 (1,250) | 1,000 (1,251) | 1,000 (1,315) | 0 (65) |

Until 90% have the decision, the mean controller computes for 0.8 ms, and waits 23 ms for a core. In 78 to 88 of 120 slots, the last one had a host delay above the median.
The processes take 13 to 15 of the 32 cores on average, but all need them in the same milliseconds. So this measures the shared host, and 119 or 120 slots miss 150 ms, as they do at `55b1d67d`.
No promise was broken.

## What stands in the way

The median of each phase is within twice its limit. Controllers mostly wait for the 8 hops. Less work would shorten only the wait for a core, because all 1,000 processes wake within the same milliseconds.
The slowest 1% of the actions take 3.8 times the limit,
because nobody may act until a silent site's lease has ended. A shorter lease would fence healthy sites that pause for 300 ms.
