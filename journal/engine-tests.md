# Testing the rebuilt engine

**Problem.** The rebuild as components deleted five acceptance files, whose tests named messages and types that no
longer exist. Holds, `armed`, mixed links and discovery had no simulated regression test, and no component had a test of its own.
All figures here are simulated.

## Ported tests that changed

No limit was loosened. All other ported tests differ only in names.

| Test | Before | Now | Reason |
|---|---|---|---|
| First lease after a restart | Live in exactly the slot that `LeaseRules.GetFirstLeaseSlot` returned | Live in the slot in which the earlier process's last certificate expires, or the next | That function is gone. The slot now follows from the certificates' expiry. The start slot's rounding by `MaxVoteLead` decides between the two, so this is one slot less exact |
| Failed disk stops voting | The fault ended after 5 s, and voting stayed off | The fault is permanent. A second test ends it, kills another acceptor of three, and needs the repaired one's vote 2 s later | Voting resumes now. The simulator lacked that path, and got it |
| The same in package `sim` | 1 s of failed syncs, then no decision until a restart 2 s later | 3 s of failed syncs without a decision, then full recovery without a restart | The same |
| Lost late certificate | Dropped `Certificate` datagrams | Drops every datagram with a `Verdict` | The verdict replaced that message |
| Lost datagram of a standing proposal, 100 controllers | Offers and proposals that held the value | Such offers, and every proposal | A proposal can state its value by a derivation |
| Peer on a far slower link | Some reason contains "slow" | Some reason contains "more delay than declared" | The reason now names the measured cause |

## Faults that the new tests found

| Symptom | Cause | Fix |
|---|---|---|
| 5,200 extra datagrams in one slot after each start of 200 controllers | A read that the first stall scheduled outlived it, so all acceptors read at once | Decide at each slot whether the read is due |
| A perfect clock was fenced after the network had recovered from 25 ms | The bound fell as soon as the frame verified it, and the frame then drifted | Lower it only if the frame verifies it until its expiry |
| A perfect clock was fenced on 128 kbit/s | The backoff after a wide frame outlasted that frame | Probe again half way to the frame's end |
| `armed` or `valid` changed without an event | A roster that arrived after its decision did not update the output | Update it |
| Status said 189 ms for syncs of 400 ms | It took the wait of the newest held action | Take the oldest |
| After 8 hours ahead, a controller that kept running blamed its lease | Its newest decision was in the future, so it did not count as stalled | Check the floor first |
| A spare with a budget of 32 relayed to 33 children, in 3 of 1,000 random networks | Spares were ranked by delay and rate alone | Prefer one whose budget fits |
| With 4 ms of clock offset, 1 of 900 slots lost its highest proposal | A relay whose clock was ahead used its four offers on single raises | The last offer waits for the skew allowance |
| Round 3 without a fault, in 1 of 90 restarts among three controllers | A late offer extended a coordinator's deadline by 1.3 ms more than the acceptors allowed for | Both use one grace period |
| One site with seconds of delay made 21 of 30 slots late for everyone | Its delay beyond the longest lead went into the collection's deadline | Bound one link's delay |
| One lost acknowledgement unlisted a healthy controller on links of 15 ms and more | The repair missed the parent's report, and the draft did not wait for the certifier's own poll | See below |

Three fixes for the last were measured on 100 controllers at 15, 50 and 100 ms: 1,500 slots without a fault, and 600 slots with a kill every 10 s.

| Fix | Slots that counted out a healthy controller, without a fault | `valid_fraction` with kills |
|---|---|---|
| None | 0, 2, 7 | 97.3%, 93.6%, 85.8% |
| A controller whose poll is under way is at most a suspect (measured some commits earlier) | 0, 0, 0 | 94.9%, 88.6%, 78.7% |
| A longer acknowledgement timeout | 0, 0, 0, but still fences, and L rises to 10 at 100 ms | 97.3%, 93.6%, 84.9% |
| **The draft waits for the poll's answer** | 0, 0, 0 | 95.0%, 91.3%, 85.3% |

None changes the storm on the reference link by more than 0.3 points of `valid_fraction`. The wait was later narrowed to relays ([a faster slot](faster-slot.md)).

Two wrong guesses. A clock step of 8 hours on running controllers causes no vote in the future, because their frames refute it; they must start
on the wrong clock. And the simulator cannot run that case, because its checker rightly rejects outputs that change 8 hours early, so the test uses real engines in steps.

## Component tests, coverage and mutation

Package `componenttest` supplies a context, a ledger and a history. With the simulator's tests, all but 2 of 3,111 statements of the
engine ran (without `wire`, `consensus`, `shedding`, `membership` and `model`). Both drop a message that exceeds a datagram, and have a test now. So no block is dead.

Coverage says little about conditions. Each operand of each condition in 14 component packages was replaced by a constant, one at a time, and
only the package's own tests were run. Outside `broadcast`, 560 of 889 such mutants survived. The survivors that guard safety then got tests: the floor in
promises and recovery, schedules with another digest, the lookback of a draft, superseded slots, liveness after a pause. That left 477, and 64 of 100 in `broadcast`, before
its last three tests. By reading, most are timeouts, budget guards, nil checks and redundant guards. They were not run against the simulator's tests, which take about 10 CPU minutes for each.
