# Clock bounds, steps and probes

All runs are simulated unless they say otherwise. "Before" is b1f4541.

## A bound that followed the noise

The bound grew with the round trips behind a frame, and a controller that was fenced adopted any new frame. Under reordering it probed until a frame was wide enough to
verify a step of -60 ms. `valid-outputs-differ` failed on 17 of 20 seeds, and now on none.

| Option | Assessment |
|---|---|
| The declared link's bound alone | Fences every site on an undeclared slow link |
| The roster's bound alone | Accepts a step of 100 ms on a long link, and noise can reach the roster |
| Keep the intersection of all frames as a reference | By reasoning, one frame from a faulty acceptor leaves a sliver that fences a true clock for minutes |
| Keep the narrowest frame | Misses steps that are smaller than a slow link's round trip |
| **The roster's bound, and the wall clock's own earlier offset as a reference** | Sees a step of 17 to 25 ms on any link |

A step can also be a correction. A frame that excludes the earlier offset proves that. On a slow link none does, so eight frames in a row that are centered on the new offset count too.
A lasting asymmetry of the size of the step passes that test; the bound still holds then.

## An oscillator beyond the assumption

Campaign seed 101419: an oscillator gained 48 ms while no quorum could renew the frame. The corrected clock looked like a step, so the fenced controller applied slots early by its frame.

| Option | Seeds that fail, of 20 |
|---|---|
| Before: two acceptors must refute a clock that has not stepped | 6 |
| Also ignore the frame if most answers agree with the clock | 3: a decision arrives before the answers, and two faulty acceptors confirm each other |
| The earlier of both times for everything | Not run. A clock that is 100 ms behind would miss every cut-off |
| **The output waits for both times, and the rule of two acceptors is deleted** | 0 |

The same fault on links of 100 ms left a narrow frame 17 ms ahead, and a certificate was used 7 ms before a lease had ended, on 15 of 20 seeds.
Keeping the narrowest frame makes that last longer. Leases and marks therefore use a frame that also covers the wall clock.

## Clocks that are decades off

| Cause | Fix |
|---|---|
| The search for a lease ran from the newest roster down to the present | It starts at the present |
| A majority in 1970 took the others with it, and their frames outlasted the correction | An acceptor withholds a clock that starts before its stored votes. Service is back 0.4 s after the correction; with empty disks, which have no votes, after 79 s |
| `ListRecords` and `slots --from` visited every slot up to a stored one | The first skips to the next segment, and the second needs `--to` beyond a year |
| Recovery closes up to a whole retention of skipped slots, and their segments pushed out the true ones | Segments without a slot that its rounds decided do not count. Disk use can double until they expire |

Recovery still closes those slots, at its usual pace, because a jump looks like a long outage. A running process could tell by its monotonic clock, but
no restarted one. Slots that stay open are fetched by every controller for a whole retention, which costs more than closing them, and marking them as pruned would hide the true history from replaced disks.

Wrong guess: the limit on a frame's width looked redundant. Without it, a majority of one true and two wrong clocks put the floor 30 years ahead. The limit is now on the proven distance of the clocks, so slow replies no longer hit it.

## Probes

| | Before | Now |
|---|--:|--:|
| Rules that set the time of the next probe | 14 | 5: search, held probe, renewal, last renewal, check |
| Named constants in `clocksync` | 14 | 9, and 2 more in `clock` |
| Lines of `clocksync`, without tests | 685 | 862 for the same jobs; the step rule and the conflicts are new |
| `probe-overload` | Fenced for good | Passes on 20 seeds |
| `restart-probes-dead-acceptor`: restart to live; outputs differ | 2,743 ms; 3,138 ms | 1,108 ms; 17 ms |

In `probe-overload` an acceptor repeated its probes in every slot, at the pace of its declared link. The interval between probes now doubles after each read that fails.
A search was paced as if all controllers had restarted; with a recent roster, only the unlisted ones count. Late timestamps start one probe instead of a read of the committee.
Over 110 s, longer than a frame lasts, no clock was unverified in `hurricane`, `zone-lte`, `combined` or `slow-hosts` (one seed each).

| Tried and failed | Evidence | Replaced by |
|---|---|---|
| Double the search's delay after 4 probes | 1 of 970 controllers was late after a staggered restart | 8 probes, and the acceptors in turn |
| Check a random acceptor after 3 late timestamps in a row | `fast-oscillator` failed on 12 of 20 seeds: a relay with the same fault reset the count. With the check latched, 2: it kept choosing faulty acceptors | The acceptors in turn, a count that is halved, and a lower threshold: 0 of 40 |
| One timestamp for checks and reads | Checks postponed an acceptor's reads without end | Two |
| A period of checks that grows linearly | Each change moved the controller's turn, so it could skip many. Two scenarios failed on 10 of 40 seeds | A period that doubles: 3 of 40 |
| Refute a clock only by a frame | Two scenarios with 1% of drift under heavy reordering failed on 22 of 40 seeds; before, on 7 | Members' answers add up across reads: 4 of 40 |

## Generated runs

Each run had 3 to 30 controllers, at least one step or drift of a minority, and up to five more faults among those, reordering, restarts, isolation and longer links.
Of the last 1,000, two had valid outputs that differed 2 to 3 ms beyond the checker's allowance. Both had about 1% of drift during reordering, which is not covered and still fails.
In a third, a controller applied a slot 14 ms early when it returned from its frame's time to its own; the output now compares the clock with the slot's start.
b1f4541 had one such run in 942, so these runs find the regressions above, but do not show the gain: that needs a step during long reordering.

## A step before the first frame

One of 25,000 campaign runs stepped a clock by -38 ms, 59 ms after its controller had started and before its first frame. On 30 ms links no frame refutes that, and two valid outputs differed for 38 ms.
The reference for steps is now the wall clock at the start. Another run stepped all clocks back by 3 s, after which controllers re-armed with the outputs of different future slots (4 of 30 seeds). An output is now armed only if its slot is past.

## Drift of 50 to 160 times the assumption

300 generated runs had 6,000 to 16,000 ppm on a minority, isolation, and often one slow link. Seven failed, and those were repeated on 12 seeds each.

| Change | Early marks, of 72 | Outputs that differ, of 12 |
|---|--:|--:|
| None | 40 | 7 |
| The lease frame covers what the fastest recent datagram shows | 19 | 7 |
| The checker allows for one delay and for the drift since the last lease | 0 | |
| A read ends early only if a majority agrees with the clock | | 0 |

The rest of the early marks cannot be detected. A drift that starts with the last datagram before an isolation moves a lease of 1 s by 16 ms, and a datagram that is 15 ms faster looks like a clock that is 15 ms behind.
Shortening every lease by 1.6% would only move the assumption.

In seed 3015950, six of 13 acceptors drifted together, so refuting them needed all the others, also those on 30 ms links. The checker had allowed for that with one faulty acceptor only,
and not at all for one of those others being cut off: three clocks against three then prove nothing. That run also showed two real delays, of 5 s together. A wide frame excused timestamps
from the future, and the checks then went to acceptors with the same drift. One such timestamp now starts a check, at an acceptor that has refuted the clock before.
That scenario still exceeds the checker's allowance on 1 of 24 seeds, by 7 ms. The 300 generated runs pass on two seeds each.

## Two more runs with fast drift

Both are outside the assumed 100 ppm, but broke what the guarantees state for a faster drift. All figures are simulated.

**Seed 5020261**, -8,996 ppm on two acceptors: valid outputs differed 3.5 and 5.8 ms beyond the allowance. A change of the committee freed the table of the members' answers, and only the next read
allocated it. Until then every answer to a check was dropped, so no read started: both acceptors probed for over 4 s, and stayed verified while 55 ms behind.
The table is now allocated with the committee. `drift-after-a-committee-change.yaml` failed on 8 of 8 seeds, and now on none.

**Seed 5016653**, 5,965 ppm on 20 controllers, which were 25 ms ahead: a mark came 12 ms before a lease ended. The lease frame's lower bound follows the fastest recent datagram.
Acceptors with the same drift probed each other, so that datagram showed no drift.

| Option | Result |
|---|---|
| During a read, cover the answers that have refuted the clock | Corrected controller 255, but not controller 4, whose check had gone to an acceptor with the same drift. Dropped |
| While the decisions' timestamps are implausible, an acceptor's lower bound also covers the last of them | Both mark at +214 ms instead of +195 ms, and the run passes. Chosen |

Over 200 slots, the histories of `storm`, `quiet`, `tiered` and `emergency/step` are byte-identical with both changes. In `emergency/combined`, five marks of one controller come 16.5 ms later.
A sender with the same drift can still hide it, if it sends the decisions or the receiver is outside the committee.

## Long links that stayed unverified

Wrong guess: the link was never measured. It was, and every acknowledgement asked for the slowdown. But on 100 ms among links of 10 ms, each arrived after the draft and before the timeout. The controller
stayed listed, so it never sent the direct report of an unlisted one. A certifier whose draft changed nothing now drafts again. The reduced scenario failed on 3 of 4 seeds, and now on 0 of 6.

The opposite case: a frame from a link of 100 ms stayed in use for up to 45 s after the link had recovered, and ended every lease 200 ms early. It is now renewed as soon as the agreed bound excludes it.

## The resulting rules

The [safety argument](clock-safety.md) has the later changes.

A slower round trip never replaces a frame that still verifies the clock. The host clock is **verified** while all of these hold:

- It lies within a **bound** of the whole frame. The bound follows the controller's link and those of the acceptors as the roster states them, never a measurement.
- No frame, and no majority of the acceptors, shows it more than 12 ms off.
- Its steps against the monotonic clock add up to at most 16 ms, plus 100 ppm since the last frame before them. A larger step counts as a correction
  only if a frame excludes the earlier reading, or eight frames in a row are centered on the new one.

A controller whose clock is proven wrong keeps the committee's time, and still relays and votes on schedule. If its clock is behind by less than a second,
its output waits for both times. Leases and marks allow for both if they are less than a slot apart, and for up to 40 ms of offset that the timestamps of datagrams show. An acceptor withholds its clock from the others if its frame refutes it, or if it starts before its own stored votes. Its own read can [still count it](bugs/n161-corrected-clocks-without-a-majority.md).

Probes that bring no usable frame are repeated with the [backoff](../docs/protocol/overload.md#backoff). Without any frame or floor, a controller tries the acceptors in turn, at most 500 ms apart where the committee's budget allows.
