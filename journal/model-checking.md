# Model checking

## Problem

Agreement across restarts and the truth of marks depend on interleavings that a random campaign rarely reaches: a disk lost
between two particular messages, or a clock at the edge of its bound. Sizes, state counts and commands are in
[spec/README.md](../spec/README.md).

## Findings

| Finding | How found | Fix |
|---|---|---|
| A horizon read of Q + min(recovering repliers, slack) misses a horizon with one lost disk. A stores it, restarts empty and finishes recovering before B and C store it. The writer counts {A, B, C}, and the reader {A, D, E} sees nobody recovering | While writing `horizon.pml`; Spin confirms it (`BROKEN_QUORUM_RAISED_BY_RECOVERING`) | Always read size - t replies |
| With slack 0, one lost disk defeats the horizon | `horizon.pml` | None is possible with t down. The clock is the guard there, so nobody acts before a slot starts |
| A closing leader that reuses its ballot after a restart splits the slot | Reasoning; both searches confirm it | The ballot holds a slot above the leader's floor |
| "Live from the first verified slot + 2" is too early when the old clock was ahead and the new one is behind | Reasoning; `leases.pml` confirms it | Add 3 clock errors; 2 are too few |
| A coordinator that proposes after the first quorum of reports lets 3 crashes waste every round with 5 acceptors: the three coordinators see an old vote, a newer vote and none. With 3 acceptors each crash wastes a round (f+1) | Round search | Wait for all on-time reports from round 3 on |
| With 3 controllers, a coordinator that keeps the offer of a dead source disagrees with its peer in every round | Reading the engine; the round search confirms it | Drop offers and drafts between rounds |
| An acceptor that discovers a corrupt decision while it answers a closing request says "no vote, not restarted" | Reading the engine | Ask the history for corruption in the same call, and hand it to the engine under the engine's lock |
| A coordinator's record of its proposals is released with the slot, so a protocol clock that goes back lets it propose twice | Reading the engine | Raise the floor on a backward jump |
| A decided acceptor stops reporting and pulls end in round 2, so a later announcement that is cut off can leave the rest without a quorum | Reading the engine | None; the history fetch of each slot repairs it, late. The round search does not cover this |
| With fewer than 3f controllers, f+2 fails: 5 rounds for n=5, f=2; 7 for n=7, f=3; 6 for n=8, f=3 | Round search | None; a documented limit |

Waiting for all reports in every round gives floor(f/2)+2 rounds (5 acceptors, f <= 6; 7 acceptors, f <= 5). Waiting only
from round 3 on costs one more round at odd f from 3, and keeps round 2 fast, which is the round that can still meet the deadline.

## Making the searches fit

One model of everything was not tried: the parts alone were too large at first. Times are from one core of a shared host.

| Attempt | Result |
|---|---|
| Spin, plain arrays, a set of reports per acceptor and ballot | 3 acceptors with 3 ballots did not finish in 40 s; nor did the horizon with 5 acceptors |
| Sorting the acceptors after each step, one report per ballot, the first proposal fixed to value 0 | 1.3 million states, 7 s |
| A restart merged with the acceptor's next reply; used closing reports discarded | Two closing leaders: 2.9 million states to 126,000 |
| Horizon: only one controller acts | 519,000 states to 126,000 |
| Go: acceptor states identified by their replies and log; a fresh coordinator per step | 6.9 million states for three rounds, 25 s; closing did not finish in 40 s |
| Go: a proposal is sent in the step that first delivers it | 327,000 states, 5 s |
| Go: one restart per acceptor, and one promise per closing ballot (with the previous row) | Closing: 277,000 and 639,000 states |
| Rounds: enumerating the receivers of each crashed coordinator | 19.7 million states for 3 acceptors and 8 crashes |
| Rounds: enumerating each acceptor's outcomes instead, and renumbering votes | 271,000 states, the same result |

## After the engine was split into components

The searches were ported, and the new engine was read against the promises by a model that had not written it.

| Finding | How found | Fix |
|---|---|---|
| Rounds 3 and later skipped the other heads and the certifiers, so the rotation wrapped early: f=2 took 5 rounds at n=6, 7 and 8 | Round search, once it took its roles from the real schedule instead of assuming a cycle | The skipped controllers coordinate before anyone repeats: 4 rounds again |
| Sixteen recovery runs exceed a datagram from 54 bytes of output state each (with the largest other fields), and were dropped in every attempt | Reading; a test confirms it | Runs are bounded by bytes too |
| A full roster and a large decision in one datagram were dropped together | Reading | An oversized bundle is split |
| A slower schedule lengthened the active window, and so revived slots whose state was dropped: a late vote could be reported as timely, and a certifier could draft twice | Reading | The oldest active slot never falls |
| A derivation with a wrong checksum had already overwritten the value, so the parked message was accepted on its second dispatch | Reading | Expand a copy |
| A decision without a roster ID counted as new each time, and a head forwarded it to itself without end | Arbitrary authentic messages | It is ignored |
| Strides that differ by the ring's length had one digest, and the digest omitted the lease margin and the certifiers | Reading | It hashes them, and a schedule version |
| The size of the prepared set was a schedule constant, but 2 of 3 and 3 of 5 do not intersect | Reading; `BROKEN_TWO_OF_FIVE` shows the effect of such a threshold | It is a quorum size, pinned by a test |
| Two frames share an acceptor, but its clock can move between the two reads, and leases had no margin for that | Reading; `BROKEN_NO_SKEW_ALLOWANCE` confirms it | The holder allows 4 ms at both ends |
| With more than t lost disks, an acceptor outside recovery's quorum can complete a quorum of lost votes after the witnesses have answered | `consensus.pml`, 5 acceptors | None; witnesses protect what was stored before they were asked |
| A slot that is decided after the next one can get complete counts with 0 rounds: 2 of 1,895 at 30% loss, 26 of 1,173 at 40%, on 8 simulated controllers | Reading, then measured | None; the checkers define the count over the decisions before the slot's end |

`chain.pml` first modelled a read of the committee's votes after a restart. The engine instead raises the promise quorum by its
uninformed promises, up to the slack. That needs no further message, but covers no lost disk when the slack is 0.

| Attempt | Result |
|---|---|
| Go: a proposal identified by its index, and its sender kept in a separate mask | The four old configurations have exactly their old state counts |
| Go: the repeated vote in every configuration | Two recovery leaders took 38 s; it now appears only where a round 3 can read it |
| Rounds: acceptors pass on unmatched proposals | 3.1 million states for 5 acceptors and 6 crashes, the same worst rounds |
| Leases: one certificate per run, the least lookback, and only the least safe reading of each bound | 760,000 states for 4 slots |
| Chain: 5 acceptors, 3 slots, 1 lost disk, and "any predecessor makes a promise informed" | No violation within 155 s at -O0; dropped, so that part of the rule is not shown to be necessary |
| Chain: 5 acceptors, 2 slots, 2 gathered ballots, 1 lost disk | Out of its 4 GB after 590 s, without a violation; dropped. A lost disk is checked with 2 slots and 1 gather only |

## Wrong guesses

- "No set naming" was expected to split with two ballots. It cannot: an acceptor votes once per ballot, so two values in one
  ballot do harm only when a later ballot must choose between them.
- Broken variants were expected to fail quickly. Depth-first search took 182 s for that one, and 72 s for the reused closing
  ballot, until each got the smallest size that shows it.
- floor(f/2)+3 was expected to hold at every cluster size. It needs coordinators that are not also sources.
- With unmatched proposals passed on, n=5, f=2 took 4 rounds and two defects no longer showed, which looked like a gain. It holds only after
  a prepared ballot. A gathered round 1 leaves no unmatched proposal, so the search now starts both ways, and the old worst cases are back.
- Removing the digest check alone was expected to split the cluster of two schedules. It does not in 10 seeds. With the role check and the
  grouping of votes by value removed too, 4 of 10 seeds fail.
