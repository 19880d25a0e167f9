# Holds, commands and the output state

This design has been replaced; see [site bounds](site-bounds.md).

## Problem

At 9b27cf8 the output was the newest setpoint. When the site that asked for 60,000 kW died while another proposed 0, load came back.
The fix has to be agreed state, and that state rides in every decision to 1,000 controllers, where 125 bytes add 1 ms to each
datagram on the reference link. It is capped at 256 bytes. All figures here come from lockstep tests of package `shedding`, without a network.

## Ending a hold

| Option | Assessment |
|---|---|
| Send "end" until a decision shows it | A repeat can end the hold of a newer proposal, and a slot that showed it need not be inherited. `BROKEN_NOTICE_WITHOUT_CEILING` and `BROKEN_NOTICE_SENT_ONCE` are the two failures |
| Lower the hold to the source's new value | Always safe, but no hold ever leaves before its source writes 0, so every relay that once won stays in the table |
| **Send the source's ceiling whenever the observed table exceeds it** | Chosen. The notice is true whatever the table holds, so it needs no sequence number, and a restart is no special case. An exact hold ends; a merged one is lowered, since it may stand for a proposal that is still made |

The first version of the chosen option failed a test that was written afterwards: 1,000 relays follow the 2019 trace with 3 mHz of noise.
Merged holds were only ever lowered, they piled up, owners were dropped, and the output stuck at 580,777 kW. In the first slot of a lowered
request, every hold of that source must stem from an earlier request, so a merged one can be ended too.

| Relays, k | State bytes before, median and maximum | After |
|---|---|---|
| 25, 1 | 32, 82 | 19, 67 |
| 25, 3 | 39, 100 | 31, 85 |
| 1,000, 1 | stuck | 28, 95 |
| 1,000, 3 | not run | 48, 196 |
| 1,000, 8 | not run | 79, 256, and stuck at 922,915 kW until a release |

The last row remains. With k = 8 each slot adds up to 8 holds, and more than 100 sites are owed one at once. Forgetting them would restore load on
silence, so the table errs upward.

One trap turned up while the rules were written: a winner must leave its own hold even if its source has a higher one, because a late notice
is about to end that (`BROKEN_HIGHER_HOLD_AS_SUBSTITUTE`).

## A full table

| Option | Assessment |
|---|---|
| Merge entries and forget their owners | Nobody can end the merged hold. Seven relays that rise in turn would leave it stuck |
| Every hold with its own value | 8 bytes or more each: about 30 holds |
| **Few levels, and one list of owners sorted by ID** | Chosen. An owner takes its ID gap and level in one varint, and its tag |

8 levels were the first plan. By calculation, 20% of the gaps of 100 owners then need a second byte, for 255 to 263 bytes. With 6 levels it is 12%, and
three seeds measured 239 to 244. 25 owners take 118 to 121 bytes and 60 take 224 to 230, with 2-byte tags. Above that the tags shrink to 1 byte. Using
short tags always would save 1 byte per hold, but 1 pair of sources in 64 would collide after a restart.

The merge minimizes the added energy, weighted by the number of holds. Unweighted, the lowest level would creep up behind a rising sequence. It avoids merging into the
level that sets the output, and an owner asks for a correction only at that level or while a level is free. Otherwise corrections and merges would undo each other in every
slot, and crowd out real notices. The reference test requires that notices stop.

## Release

A paused proposer must learn of a release after any absence, and its stale offer must be ignored. So a standing offer carries its age, and the state a marker.

| Option | Assessment |
|---|---|
| A permanent marker, or a release counter | Bytes in every decision for ever |
| A marker for a minute, and a proposer that missed more drops its proposals | An outage would silently delete standing runners-up |
| **A marker for as long as a proposal can stand** | Chosen: 2 to 4 bytes for 24 hours, and exact |

The reference test showed that a controller which misses the release masks its own newer sources with a stale one. It then hears no decisions and is fenced, so this was left.
Relays filter such offers, so that it masks no other site.

## Commands

A repeated release would end proposals made after it (`BROKEN_NO_RECEIPT`). The state keeps a receipt per origin for 12 s. An origin offers one command at a time, so one receipt covers all.
"Never takes effect after its timeout" cannot be had in full: a vote that holds the command may have been applied somewhere, so it must be inherited, however long the outage.

An order that overrides higher proposals was rejected: a forgotten order of 0 would disable the scheme. A withdrawal in a refused slot keeps the output, as at 9b27cf8,
since a refusal can also mean that the runners-up were lost. A release keeps the restoration steps, since load that returns all at once is what they are there to prevent.

## Confirmation

A hold for the k-th proposer alone lets one stuck sensor keep the load off after the confirming site has withdrawn. A floor from holds alone restores load when
one confirming site is dead and the other hands over to a third. So all k leave holds, and the floor is the k-th highest over holds and proposals together.

## What the models found

- The inheritance rule as first stated fails with one lost disk: the only common member of two quorums forgets its vote. The read after a restart must return votes, and must make the repliers' later
  votes for those slots late. Either half alone fails.
- An acceptor that keeps only its newest vote fails, and so does recovery that proposes a value without its state.
- Only a promise for a later slot has to make a vote late. Votes and decisions of later slots need not.
- For validity, a missing or recovered slot below the newest held one must be due from its first boundary. Assuming the last known action delay gives two valid outputs when the delay falls.
- A wrong guess: the validity model first used a lease as long as the longest delay. Four broken variants then passed, because the lease ended before the mismatch could show. It needs one slot more.
- `chain.pml` had 5.8 million states at 3 slots. Dropping the votes of the last slot, dead vote counts and unused reports left 0.4 million. Recovery in both earlier slots at once did not finish in 200 s.

## Restoration policies on a real trace

The table shows the frequency of Great Britain on 9 August 2019, through a relay without hysteresis that asks for 30 MW at each of
49.5, 49.1 and 48.8 Hz. It is simulated by `go test -v -run 2019 ./internal/protocol/stage/requests`.

| Policy | Successive outputs, MW |
|---|---|
| None | 0 30 60 30 60 30 60 90 60 30 60 30 60 30 60 30 60 30 0 |
| Minimum hold 120 s, steps of 20 MW every 30 s | 0 30 60 90 70 50 30 10 0 |
| Only on release | 0 30 60 90 |
