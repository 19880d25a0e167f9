# Independent audit

This is a model-written audit. Its author wrote none of the product, and wrote the checks from the requirements and `docs/`
before reading the engine. [audit/README.md](../audit/README.md) lists the promises, the method and its limits.
All runs used real processes on one 32-core host, over loopback, with other work running.

## Runs

| Commit | Controllers | Seed | Slots | Faults | Checks without timing assumptions | Timing checks that failed |
|---|---|---|---|---|---|---|
| effb671 | 1,000 | 2 | 447 | 3,177 | Passed | `stragglers` 3 slots |
| e72fd38 | 1,000 | 3 | 575 | 5,051 | Passed | `stragglers` 11, `healthy-included` 12, `repair-time` 2, `deadline` 1 |
| Up to e72fd38 | 3 to 100, 12 runs | 1, 11-15, 21-25 | About 5,650 | | Passed | `rounds`, `highest`, `deadline`, `stragglers` |
| d379b13 | 1,000 | 4 | 579 | 5,007 | Passed | None |
| d379b13 | 1,000, only `kill-cluster-partial` | 3 | 193 | 4,000 | Passed | `repair-time` 3 of 4 repairs, `healthy-included` 4 |
| d379b13 | 100, only `storm` | 15 | 128 | 110 | Passed | None |

No run had two outcomes for a slot, a value that was not proposed, a lost decision, a false mark, a stale `live` or `valid`
reply, or complete counts that differed from the kernel's. The run on e72fd38 compared 1.8 million reports of outcomes,
5.0 million levels under marks, and 256 status replies directly after SIGCONT. A fault-free slot had at most 6,406 datagrams.
A restarted controller had a current decision within 0.35 s and was live within 1.27 s, with every kind of disk.

## Findings

1. **Depth 2 starves while controllers keep returning.** In a storm with restarts in most slots and at most t down, 11 of 80
   slots reached depth 2 only after 6 to 11.6 s at 1,000 controllers, and 8 of 80 after 4 to 14.8 s at 100. Depth 1 was
   not affected in this way. A wave intersects the levels of everyone who acknowledges, and a controller that has just returned lacks
   level 1 of older slots. A certificate covers 64 slots, so after 16 s the mark would be lost. The first storm lasted 7 s
   and showed only 3 such slots, so it now lasts 20 s.
   **Fixed in 20c49a2:** the slowest depth 2 mark is now 3.3 s at both sizes.
2. **Recovery from a whole-cluster kill takes over 2 s if t acceptors stay down.** In both such steps at 1,000, 19 and 27
   controllers were live only after up to 2.35 and 2.53 s, and marks excluded up to 16 controllers that had run for over 2 s.
   Host lag was 20 to 70 ms, so the host may share the cause. All other repairs took at most 1.2 s.
   **Smaller, but still open on d379b13:** 3 of 5 such repairs left 1 to 8 controllers fenced for 2.2 to 2.3 s, and marks
   excluded up to 5. The full run passed with 1.95 s. To reproduce: `--steps kill-cluster-partial --duration 48s`.
3. **A restarted controller costs rounds like a crashed one.** With nothing down and no host lag, a slot 0.46 s after 4 of 9
   restarted took round 4 and 279 ms. With 3 controllers and t=1, a slot 0.43 s after a restart took round 3, which exceeds t+1.
   Seen on e72fd38; these sizes were not run on later commits.
4. **Several failed coordinators miss the deadline.** With 2 to 6 of a slot's 6 coordinators down, slots took up to 470 ms,
   within f+2 rounds. The lease ends 150 ms into the slot, so every controller is then fenced until the decision.
5. **The highest proposal wins only while the host is on time.** With 6 to 44 ms of host lag, fault-free slots of 3 to 40
   controllers decided a lower value, or `refused`, although a confirmed proposal stood. At 1,000 none of 278 did.

## Can it fail?

The unit tests give every check a bad record. Eight binaries with one deliberate defect each also ran for 32 s on 25 controllers.

| Defect | Checks that failed |
|---|---|
| History replies merge different decisions | `agreement` |
| A withdrawal is ignored | `validity` |
| An acknowledgement claims one level too many | `mark-included`, `mark-live` |
| Certificates wait neither for a pause nor for leases | `mark-live`, `healthy-included` |
| The lease never expires | `lease`, `valid-output`, `mark-live` |
| The output does not wait for depth 1 | `output-depth` |
| One datagram in 100 is not counted | `counts-kernel` |
| A restarted controller takes a lease without waiting for old certificates to expire | **None.** The audit has no delayed datagrams, which this probably needs |

## Changes to the checks after the first runs

- `rounds` took f from marks made after the slot had started, so it reported f=0 with two dead controllers in the roster.
  It now uses only a mark from before the start.
- One decision seemed to take 2.5 s. The controller had been killed after the slot's end, before it decided. The slot still
  counts as late, but the downtime is no longer latency.
- `deadline` first covered every slot. The schedule aims at coordinators, and promise 3 lets two of them cost a round, so those
  slots are now listed with their latencies instead (finding 4). This is the one check that became narrower.
- One limit of 10 ms for host lag labelled the 8 s marks of finding 1 inconclusive. Checks with limits of seconds now need 100 ms.

Host lag is the audit's own timer delay. It reached 100 to 140 ms while the audit started hundreds of processes, and it misses a stall
of a single controller or of the disk. So it is a hint, and no finding is dropped because of it.

## Repeat on the finished engine

Seed 77, 1,000 processes, 4,980 faults, while the hypervisor withheld about 3 cores. Every check without timing passed. `repair-time` and `healthy-included` failed
in `kill-cluster-partial`: 18 controllers needed up to 2.3 s. A controller without a roster asks a random acceptor for its floor, and 30 of 67 were dead.
It now asks five once decisions arrive. Four repeats of the step then took up to 2.14 s, with one controller late in one of them.

## Restart with t acceptors down

[Restart safety](restart-safety.md#a-restart-of-everyone-with-t-acceptors-down) has the cause and the fix of finding 2. These are 1,000 processes on one
busy host, only `kill-cluster-partial`, four repairs per run, new and old alternately. The time is from the last start until the last controller is live and has a mark.

| Seed | Slowest repair before | Failed before | Slowest repair after | Failed after |
|---|---|---|---|---|
| 3 | 1.98 s | `healthy-included` | 1.31 s | None |
| 5 | 1.91 s | None | 1.29 s | None |
| 6 | 2.14 s | `repair-time`, `healthy-included` | 1.46 s | None |

`scenarios/blackout.yaml` on real processes gains less. Spawning took 1.0 to 1.7 s, at a load average of 40 to 190 on 32 cores. From the last start to the last
live controller took 1.48, 2.03 and 3.06 s before, and 0.82, 1.01, 1.32 and 1.91 s after. `repair_to_service_ms`, which includes the spawning, was 1.91, 2.17 and 4.16 s before, and
1.70, 1.91, 1.91 and 2.37 s after. The slowest runs were not traced. Simulated, it went from 1.34 to 1.41 s, and the restart to live from 1.00 to 0.77 s.

## Second review

A second model-written review added 12 checks, and `deadline` now also covers two failed coordinators. Two binaries with 11 deliberate defects in all failed
`status-events`, `event-resume`, `bad-request`, `counts-flag`, `counts-rounds`, `valid-output`, `slot-fields`, `proposal-reply`, `no-quorum`, `output-on-time` and
`status-fields`. The binary with the last three defects failed no older check. The engine passed at 25 (seeds 103 and 106), 60 (102) and 1,000 controllers (104, 295 slots).
At 100 (105), `deadline` failed in 4 slots in which all 16 relays and certifiers were down.

## The final engine

| Commit | Seed | Steal time | Result |
|---|---|---|---|
| fe79e8e | 781 | 7 cores; host lag p50 18 ms | Inconclusive. Every check without timing passed. `deadline` (16 slots), `output-on-time` (9), `highest` (6), `rounds` (4), `counts-linear` (3) and `healthy-included` (1) failed, all during host lag |
| cbd1ad6 | 782 | 0.1 cores; host lag p50 5 ms | Passed all 36 checks, with 4,216 faults. The slowest repair took 1.13 s |

The commit between them changes only slow links, so the host made the difference. The failure at 100 controllers remains (`latency.md`, "A dead top level").
