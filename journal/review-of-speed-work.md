# Review of what the speed work replaced

This review is model-labelled. It covers the tests, checker and specification rules and promises that were changed or deleted from 0f1156ff to b072e39d,
by reading their diffs against the authors' lists. The reviewer wrote none of them, except for 91971a44, 322e117b and the record ring's changes, which have had no second review.
All figures are simulated, except in the last section.

## Objections

| Change | Finding | Outcome |
|---|---|---|
| 85839086, the unknown voter of a copy | Its proof assumes that a vote lists its earlier ballots. Migrated votes do not, so recovery counted one acceptor twice, and closed a slot without a majority | Fixed in 91971a44 |
| a321db37, a round in every fourth steady slot | The specification took those marks for late, and allowed a suspension throughout. With one of 40 sites down, `exact_output_slots` fell from 379 to 133. No test failed | Fixed in 7f609215, with a test of that coverage. Campaigns in between checked less |
| a321db37 | Two promises became weaker: a crash loses four slots' counts, and a policy keeps a rise from L+6 slots of an outage | Added to the changelog |
| 0053f709 | A timeout test got an easier input, and failed with its original one | Code fixed and input restored in 9bd6be2c |
| 3e15367c | The audit passed a build that never acts before the boundary | 835509d9 requires half of the changes to |
| 26a2abde | Missing a backup of the last 10 s was called impossible, although a sync per vote would prevent it | Now a limit of this implementation |
| 7f609215, 666171cf | One test was deleted, and one no longer checked each slot of a rise | Restored |
| 5236636f closes T7 | The repair is unchanged, and the limit of 1,501 ms now admits two late slots. At 50 ms, 20 further seeds pass. At 54 and 58 ms, 2 of 10 runs take 1,595 and 1,601 ms | Not a fix. The guarantees allow that lateness |
| d9d21d14 | A storm test runs 96 slots instead of 32, after it failed. Four tests of pulls no longer change the output | Reported; not resolved at b072e39d |
| f3388197, 413eb7e3 | Each mentions a failure without a known issue | Listed in T5 and S15, still without tests |

## Accepted

- 1b7b4999 widens the specification to the documented action delay of 31, only to decide whether a slot must be suspended. 025e6768 narrows that to late decisions.
- The HMAC and HKDF of b7f2bf91 follow RFC 2104 and RFC 5869, and tests compare both with the standard library.
- With an action time, the checker exempts the clock error twice per slot instead of once, because a change can act at either instant. It also requires one due time per slot.
- The fixes of N274 and of N522's split pass on 20 further seeds each.

## Targets

The link model, the targets' scenarios, the deadline and the definitions of `shed_ms`, `counted_fraction`, `known_fraction` and `valid_fraction` are unchanged.
At 322e117b, no target's initial schedule had a new early cut-off. Slow leaves already had one of 35 ms in `quiet-cellular`, and of 54 to 77 ms in `metro-core`.
The latencies of those two omit it.

To detect fitting, five other workloads ran on 700 sites with t = 20, one seed and 160 or 240 slots, at 0b69ae92 and 11d21313. None had a violation.

| Workload | Delay, ms | Median shed, ms | Slowest decision, ms | kB per slot | Also worse |
|---|--:|--:|--:|--:|---|
| 300 sites change together | 8 | 500 → 251 | 134 → 143 | 189 → 185 | |
| All propose in each slot | 13 | 500 → 293 | 140 → 154 | 248 → 276 | One late slot; valid 100 → 99.5% |
| 350 standing requests | 7 | 500 → 251 | 123 → 147 | 148 → 75 | |
| 7 proposers, repeated crashes | 5 | 250 → 191 | 128 → 126 | 114 → 126 | Counted 95.6 → 92.5%; valid 98.1 → 97.8% |
| One random proposer | 17 | 500 → 351 | 204 → 141 | 148 → 240 | Valid 100 → 99.6% |

The gain in shed time is general. Three of the five decide more slowly in their worst slot.

## Violations in the runs of 10,000 processes

The first run reported 12 violations of promise 4, all about seven controllers of one host. Their records end in slots 249 to 254, after about 120 KiB each
since slots 238 to 243, and the marks are from slot 261 or later. So their record rings had overflowed, and the marks are unverifiable.
The second run's histories were not examined.

The launcher now records an overflow as a pause until the process exits. A rule in the checker for every aborted history would also have excused intact streams.
The ring carries each list of excluded sites as a difference from the last, and holds a minute of them with 2,000 sites excluded.
