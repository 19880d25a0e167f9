# What the last campaign left

| Commit | Largest cluster | Failed runs | Note |
|---|---|---|---|
| 15acbc6 | 1,000 | 154 of 25,000 | |
| bfbd7ea | 1,000 | 135 of 24,807 | |
| fddebe7 | 60 | 114 of 30,000 | |
| f560dbe | 60 | 85 of 29,099 | |
| f83557a | 60 | 220 of 36,043 | The first with configuration changes |
| b365cec | 60 | 42 of 28,340 | |
| 164e6bf | 1,000 | 48 of 24,528 | `--seed 5000001 --slots 10000000`, stopped after 11.7 million slots |
| dfb7b9f | 1,000 | 8 of 4,970 | After the fixes below. Not traced: no start or recovery in 6000066, 6001110, 6001309, 6002138, 6002633, 6003007 and 6004383; the round bound in 6003227 |

**The mistake:** the intermediate campaigns drew almost no large clusters, so their falling rate said nothing about those. In the last one, 28 of the 48 failed runs have
290 controllers or more, although such runs are about 3% of all. That is a failure rate of about 4% for large clusters, and 0.08% for the others. The next campaigns should draw mostly large ones.

At 164e6bf, `gridpact campaign --seed SEED --slots 400` repeats one run. An engine change can reorder the random draws, so a seed that merely passes later proves nothing. No campaign of this size has run since the fixes below.

## The 48 seeds

The columns come from the scenario files, including link changes that last to the end of the run. They state what the networks have in common, and not a cause. **Bold** seeds were traced, and no others.

Clusters of 293 to 1,000 controllers:

| Failure | Undeclared links of 64 or 128 kbit/s | All links declared at 64 to 256 kbit/s | Faster, with 1 to 2% loss on most links | Other |
|---|---|---|---|---|
| Warm-up exceeds 1 minute | **5008240**, **5023273** | **5009488** | | |
| All controllers stay fenced | 5004538, **5011825** | 5000700 | | |
| One or two stay fenced | | **5022267** | 5019648 | 5002195 (trunks) |
| A controller is disarmed after the faults | | 5003391 | 5002701, 5015827, 5019651, 5022273 | 5004629 (undeclared overhead), 5009327 (undeclared delay) |
| An output is invalid for 1,250 ms | | | 5012840, 5022529 | |
| A change is not in force | 5005163, 5024497 | **5007572** | | |
| A reported decision is not stored | 5002228 | | | |
| Too much load is shed (promise 2) | **5023210** | **5019258** | | |
| A decision exceeds the round bound (promise 3) | | | | 5009126 (trunks) |
| An early mark (promise 4) | | | | **5016653** |
| Too many datagrams in all (promise 5) | 5000254 | | | 5001220 (trunks, budgets of 16) |

Clusters of 3 to 117 controllers:

| Failure | Some or all links have 64 or 128 kbit/s | Other |
|---|---|---|
| Warm-up exceeds 1 minute | **5014078** | |
| Controllers stay fenced | 5000651 (all 72), 5013848 (12 of 30) | 5000314 (all 4, waiting for current disks after a change of the committee) |
| An output is invalid for 1,250 ms | 5006825 | 5008610 (1% loss) |
| A change is not in force | 5019831 | |
| Valid outputs differ (promise 1) | | **5020261** |
| Too much load is shed (promise 2) | | **5004311** |
| A decision exceeds the round bound (promise 3) | 5009140 | 5001592, 5009422, 5018704 |
| No decision by the deadline (promise 3) | 5004440, 5014984, 5017237, 5022600 | 5016372 |
| Ingress exceeds a budget of 32 (promise 5) | 5014864 | 5005825 |

Starting points for the untraced ones:

- All four invalid outputs last exactly 1,250 ms, and each of those runs has a block. 5008610 has no other fault.
- All four runs with a change that is not in force replace acceptors.
- Both excesses of ingress are in slot 393, which suggests periodic traffic.

## Traced: wrong outputs and marks

| Seed | State |
|---|---|
| 5020261, 5016653 | Fast drift. Fixed in c04dc84 and 1689ad7; see [clock-verification.md](clock-verification.md) |
| 5023210 | A minority's vote with a release was not adopted. Fixed in 62a1dc4; see [falls.md](falls.md) |
| 5004311 | Two old disks, which exceeds the assumption of one. Unchanged; see [falls.md](falls.md) |
| 5019258 | No slot is applied for 40 slots, so the fall is late. Why the acknowledgements fail for so long is open; see [falls.md](falls.md) |

## Traced: "the clock is not verified"

In all seven, slow round trips make the frame wider than the bound, or leave the controller without one. The first cause is fixed, and the other four are open.

**A dependent probes while its own egress is busy (5009488, 5022267).** `DrawQuietTime` returns the same fifth of every slot, and on narrow links that is not quiet. In 5009488, a relay's probe and its reply
spent 40 ms in transit, but the round trips took 52 to 133 ms. In 5022267, eleven renewals in a row took 54 to 114 ms, against 23 ms at best, and the verification ended.

| Option | Result |
|---|---|
| Deduct the egress queue from the round trip | Not tried. The queue time is an estimate, and a frame must be a proof |
| After two insufficient frames, an unverified dependent probes at a random time of the slot | In the unit test it verifies its clock, which it did not in 60 s before. It is still unverified for 10 s around the renewals |
| The same from 6 s before the verification ends | Never unverified around the renewals, and both seeds pass. Chosen |

Over 400 simulated slots, the histories of `quiet`, `storm`, `tiered` and `emergency/step` are byte-identical with this change.

**The probes of a mass start overload acceptors whose links are slower than declared (5008240, 5011825).** This is the most serious one, because the whole cluster stays fenced. In 5008240, acceptor 0
is sent 54 probes per slot on 64 kbit/s and receives 34, and datagrams take 2 s in each direction. The round trip exceeds `ProbeTimeout`, so its own read never completes. In 5011825, 23 links including the
traced acceptors' fall to 128 kbit/s before a mass restart, and round trips are still 2 to 3 s after 40 s. `getSearchDelay` spaces the probes by the committee's budget in the schedule. That is the declared one until a
roster states the slowdown, and no roster is decided without clocks. To try: let the delay grow beyond `MaxProbeDelay` in proportion to the number of searchers per acceptor, and measure what that costs after a blackout.

**An undeclared slow relay keeps an old roster (5023273).** Controller 347 has measured its 64 kbit/s, and receives decisions. But its newest roster stays the one of the first second, and it keeps relaying:
31 datagrams per slot, which take 220 of the 250 ms. Its probes take over 100 ms, and that roster's bound is 33 ms. It sent 7 pulls in 113 slots. Either the send limit or the backlog rule in `pullItem`
may be holding back the pull of the roster; the trace does not distinguish them. To try: stop relaying by a stale roster, or reserve budget for that pull.

**Two fast peers overload the third controller (5014078).** It has an undeclared 64 kbit/s and 120 bytes of overhead, and is sent 18 datagrams per slot, of which its link delivers 13. Its ingress
queue stays at 2 s, while its egress takes 28 ms. Its newest roster stays the one of the first 2 s, with a bound of 36 ms; controller 0 has 366 ms. Why the peers do not send less was not traced.

**An acceptor's reads are too slow on busy links of 64 kbit/s (5007572).** Only the first 142 s after its restart were traced. Controller 0 stays at the highest backoff level, with its newest roster 4 to 9 slots old.
No read renews its frame in 90 s, and it is then unverified for about 15 s. The run ends with the same message. Whether that is why the change is not in force is open.

## From earlier audits

The audit at 15acbc6 saw a fall that came 6 s after its request had ended, in a storm; [falls.md](falls.md) has the later work on falls. Its other failures were three slots per run during host lag.
