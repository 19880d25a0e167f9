# The history and the checker

## Problem

A slot of 1,000 controllers yields about 9,000 records. A p99.9 claim needs 10,000 real slots and 100,000 simulated
ones, so 900 million records must be written and checked faster than the simulator makes them (about 30 ms per slot on
one core). Real records arrive from 1,000 processes out of order, and SIGKILL can lose the last ones.

## Format

| Option | Size per slot | Verdict |
|---|---|---|
| JSON lines | 1.1 MB (measured with `check --dump`, calm.yaml) | Kept as the dump only |
| Columns of differences from the previous record of the same kind, Zstandard per block | 15.6 kB calm, 12.9 kB storm (measured, 240 slots plus warm-up) | Chosen |
| Row-wise varints without compression | Not built; estimated 50 kB | |

My estimate for the chosen format was 8.5 kB. It counted two random controller IDs and times per slot and forgot that
hops and traffic vary too. Times are cut to 1 µs before the check, not only in the file, so that a live check and
`check` see the same records; a test compares their output byte for byte. That test found that `busiest_controller`
depended on delivery order when links tied.

Sorting, writing, checking and measuring take 1.5 ms per slot (`BenchmarkRecordThousandControllers`, synthetic
records). Checking 240 simulated calm slots from the file took 0.30 s in all.

## Checking every mark at its instant

Comparing each of 2,000 marks per slot with each of 1,000 controllers is 2 million steps. The checker keeps a bit set of
lease holders and one of level holders, so a mark costs 16 word operations. Lease expiry is applied only to controllers
that survive that difference. The set of controllers that ever held a level only grows, so a list of excluded
controllers is verified once and not once per mark.

## Lost and late records

| Option | Why not |
|---|---|
| Ignore a killed controller for a fixed time before its kill | Blind exactly where marks go wrong, and the time is a guess |
| Treat a missing record as proof | False violations after SIGKILL |
| Wait for every stream before checking | A paused controller stalls the check and `up`'s output; unbounded memory |
| **Hold the suspicion until the suspected controller delivers a later event** | Chosen |

One controller's events arrive in order, so a later event proves that the missing one never happened. A kill before
that proof makes the claim unverifiable, and the summary counts those. The same mechanism gives the clock tolerance
between hosts: the suspicion's deadline moves by the tolerance.

## The round bound without rosters

Events do not name the roster, and asking the engine for it would make the check depend on the engine. A dead
controller leaves f once a mark has counted it out, which happens only after a roster dropped it. That can overstate f
for the few slots in which marks still wait for the controller. The bound was checked on 238 of 240 calm slots and 78
of 80 coordinator-chain slots, and on no storm slot: at 0.1% loss nearly every slot loses a datagram. The summary
reports the count so that this is visible.

## Limits that were wrong at first

- **Near-linear cost.** The first limit was 10n + 24(2t+1). The fault campaign broke it in fault-free clusters of 4 to
  25 controllers (for example 170 datagrams against 162 at n = 9). The formula assumed three coordinators and a
  committee without slack. The second, 10n + 8c(2t+3), failed in 4 of 1,500 runs, on single slots with a repair (1,331
  datagrams at n = 79). A repair by every controller costs about 15n and is still linear, so one limit was too tight for
  a slot and too loose for a run. There are now two: at n = 1,000, a mean of 7,884 (was 11,512, so stricter) and 21,640
  for one slot (looser; one all-to-all round is 999,000).
- **Ingress budget.** At first, any ingress over budget in a slot without faults was a violation. On a loaded host,
  blackout.yaml gave 12, at 131 to 172 datagrams, 2 to 8 s after repairs. No promise covers that, and a receiver cannot
  govern it, so it is now a violation only if nothing was lost or late. `over_budget_slots` counts every case.
- **Clock error.** I guessed 10 ms. A clock that is verified by round trips can be about 39 ms off on the reference link
  without being fenced. Accepting that always would hide late outputs in ordinary runs, so the checker accepts 5 ms per
  controller, and the larger figure only around a clock fault. Two campaign cases still failed and were reported: an
  output applied 20 ms early (I blamed an earlier step; the engine had dated the event to before a new one), and valid outputs 96 ms apart under 1.3% drift.

## Dashboard

The live page and the report are each one document with all assets inline and a hash-based content security policy; the
report only embeds its data. The first latency chart scaled to the slowest slot, and one 4 s outage flattened the
150 ms line onto the axis. It now clips at 300 ms and shows the true value under the cursor.

## The rules for rounds and cost

A slot is **undisturbed** if, from the slot before it until its last decision, no datagram was lost, no host ran more
than 5 ms late, no link is slower than configured, no fault other than a crash was active or ended in the last 2 s, and
at most t controllers are down. A queue that the controllers have filled excuses nothing.
A restarted controller counts as down for 1 s and for L+1 slots after its first lease. If the acceptors that are up are a bare majority, each that has
restarted must also have decided an output since. f counts the
crashes before the last decision, and the controllers that were down at the slot's start and are listed in the roster
that chose its coordinators: that of the newest slot decided by then. A restarted controller that lacks the previous
decision counts too. With 0.1% loss and 1,000 controllers almost no slot is undisturbed, so test this promise without loss.
The bound is the same at every size, including the small clusters for which [guarantees.md](../docs/guarantees.md) promises less.

Each reported total, also one that is improved later, equals the link records of all controllers but its uncounted, and matches their decisions' rounds. No controller sends more than its declared budget. Slots without faults, with at most 2% loss and 25 ms of host delay, take at most 7n + 4p + b datagrams on average (over 20 slots or more) and 20n + 8p + b each; p is 3(2t+3), and b the smaller of 8n and the largest budget. If nothing was lost or late either, a slot takes at most 10n + 8p + b, and no controller is sent more than its budget. That budget doubles while the backlog of a start, fault or loss is worked off: until three slots in a row are decided at most half a slot later than the fastest of the next 40. Other overloads show in `over_budget_slots`.
