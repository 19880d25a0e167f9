# Campaign failures of the engine with components

All runs are simulated, with `--max-controllers 40`. At 7f30e38, seeds 901 to 4900 failed 65 of 4,000 runs. The causes below were read from
traces, except the first four, which were inferred from the scenario and the code. The reduced scenarios are in `internal/lab/acceptance/testdata/campaign`. Thirteen of them failed at 7f30e38; those of seeds
6932 and 7896 and the fast oscillator failed only at commits in between, and a change of timing can make any of them pass by chance.

## Wrong outputs

| Seeds | Cause | Fix |
|---|---|---|
| 815 | Reordering had widened the clock bound, and a later step of 70 ms stayed within it | The bound belongs to its frame. After a step, the declared bound holds until a new frame. An offset that only a wide bound lets pass is measured every second |
| 3617 | The bound followed the frame's width, and an acceptor's own stepped clock made its frame wide | It follows the longest round trip in the frame |
| 9158, 1874 | The bound allowed a whole round trip on each side | Two thirds. A frame with a slow acceptor is chosen only if the offset exceeds its round trip, so by calculation at most 25 ms now pass |
| 33178 | The declared bound included the schedule's allowance for trunks, and let 38 ms pass where round trips took 5 ms | Trunks count only as far as the round trips show them |
| 6992 | After a short forward step, the output of a slot that had not begun was valid | Valid requires that the clock has reached the slot |
| 7862, 7729 | A controller with a true clock took the time of one acceptor whose oscillator drifted, and applied a slot 35 ms early | Without a step of its own, it is fenced at once, but keeps its clock until a second acceptor agrees |
| 3 of 48 runs with 1% to 1.5% of drift | The age of a decision was compared with the time of the whole broadcast | With its last hop |

Wrong guess: the first fix of 6992 used the committee's time whenever the clock was unverified and outside the frame. That caused 7862 and 7729, and was removed.

## No recovery

| Seeds | Cause | Fix |
|---|---|---|
| 1221, 1336 | In a stall, acceptors took their round windows from different rosters. Nothing was ever decided again, after pauses alone | In a stall, only the acceptors' statements set the windows |
| 130, 10171 | A slowdown measured during reordering or pauses lasted up to 12 s | One statement per acceptor. A datagram whose transit is too short for it cancels it |
| 1299, 394, 1037 | Slots were decided beyond the horizon, so round 1 had no promises, and only round 1 adopts drafts | An acceptor promises as soon as the horizon is proven |
| 7896 | Decisions were 1.8 s late, which is no stall at L = 4, so no link test started | Overdue decisions start one |
| 6932 | The acceptors' reads put a slowdown into the roster, and link tests from before it voted it out | A new slowdown starts a test |
| 1101 | One slow acceptor made the schedule prefer prepared ballots of more than a slot each | Both cycles are compared with the same acceptors |
| 246, 1577 | At 64 kbit/s, round 2 began while round 1 was queued | The windows grow with the estimated utilization |
| 2745 | Links of 10 Mbit/s fell to 64 kbit/s, and the 2 s queues never drained | The least budget while every datagram is a slot late |
| 1,000 controllers at 128 kbit/s | Each read met a queue, and its wide frame replaced a narrow one | An acceptor keeps its narrowest frame for 30 s |

Statements first lasted 6 s. A read ends at a quorum, so half of 31 acceptors had lost that of a slow one at any time, and neither half had a quorum (32854). They last 12 s.
The immediate promise first doubled the reports in one slot, and broke the budget of 128 at t = 30. It now waits for the next slot where the budget is small.
Numbering the rounds by the declared timing was considered and not built: the windows differed because their inputs did.

The windows were compared on 132 scenarios whose links are mostly at 128 kbit/s or less, 28 of them chosen because they had failed. Differences of about 3 are noise.

| Variant | Failures |
|---|--:|
| No allowance | 45 |
| Later rounds only | 44 |
| Round 1 and later rounds alike | 33 to 36 |
| Round 1 by 1.5 of the factor, later ones by 0.5, and the least budget under a standing queue (chosen) | 29 to 34 |
| Round 1 by 2.5 | 31 |
| And no wait for a prepared ballot after two slots | 32 |

## Round bound

| Seeds | Cause | Fix |
|---|---|---|
| 3515, 7060, `gridpact plan` at 45 ms | Acceptors promised just before the previous decision arrived, and refused the prepared ballot | They wait until that decision is due |
| 894, 9709 | Round 2 decided a lone proposal whose roster only round 1's coordinators held | Announcers ask those too |
| 684, 6982 | A full bundle split a draft from its roster, and the draft arrived first | They share a datagram |

A contradicting draft also went to a slot that had passed, if its rival had been postponed. One lost acknowledgement then unlisted a healthy controller.

## Changes to the lab

- **One check is weaker.** A refused slot had to keep the last applied setpoint. That is wrong after a slot without an output (3168, 3180): a minority's
  votes in it cannot be told from a decision that was applied, so the next slot must continue them. Promise 2 is about setpoints, and holds are still checked.
- The generator had come to stop at a drift of 0.8%, below the 1% to 1.5% at which 9b27cf8 failed. It now goes to 1.6%.
- The generator makes a link change permanent only if the resulting real network can carry a committee (`generate_network.go`), since no protocol can recover on one that cannot.
