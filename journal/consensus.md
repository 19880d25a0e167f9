# Consensus, and what a round is

## Problem

The requirement is early stopping in at most f+2 and t+1 rounds, with agreement even when timing fails. In one-way message
steps the two conflict: a protocol that is safe under late messages needs t+2 steps in some run. And no controller can
address the other 999: its link carries 128 datagrams per slot.

## Options

| Option | Cost | Verdict |
|---|---|---|
| All-to-all rounds | 999,000 datagrams per round; 4 s within the budget (`baselines.md`) | Impossible |
| One coordinator per round, decisions by timeout | A chain costs 31 rounds; a 300 ms pause split 20 of 120 slots | Unsafe |
| One coordinator, Paxos quorums | Safe, but each coordinator crash costs a window and misses the deadline | Too slow in a storm |
| Three coordinators, accept on two | 402 datagrams; one crash costs nothing | **Chosen** |
| Acceptors vote on the top relays' offers directly | Saves one hop, but every acceptor must hear every top relay: 1,072 datagrams, and any loss is a collision | Not built |

A round is one coordinator phase: a gather and a broadcast, each over as many hops as the tree needs. A fault-free slot takes
2 rounds and 8 hops. We report both, and never compare our rounds with a one-step bound without saying so.

## Round 1 without a gather

A gather in round 1 exists only to make the coordinator set unique. The previous decision already does that, so the lowest
ballot needs no promises. This saves 201 datagrams per slot. A second, gathered ballot remains for round 1, for acceptors
that lack the previous decision. Its reports overlap the collection, so it costs no time either.

Promises are not synced. A restarted acceptor never rejoins a slot (`restart-safety.md`), so only its votes and its horizon
must survive. A gather then needs no disk at all, and a slow disk cannot make every later round time out.

Coordinator sets are named by roster ID. We first planned a 32-bit digest. Safety would then rest on a hash not colliding, so
an ID is the drafting wave and the certifier's index, which is unique by construction and takes 1 to 3 bytes.

## What we got wrong

- **Proposing at the first quorum of reports.** With 33 votes and one timeout report, a coordinator of round 2 began a
  67-datagram proposal, and 0.4 ms later had its 34th vote. The decision queued behind the proposal: 135 ms instead of 100, in 2 of
  400 real slots. It now waits half a hop while most reports are votes.
- **The same eagerness in late rounds** let 3 crashes waste every round (found by exhaustive search). From round 3 on, a
  coordinator waits for the whole gather. The chain's slot went from 1,205 to 1,237 ms.
- **Keeping offers between rounds.** At n = 3, a proposal that one coordinator alone held divided the coordinators for ever.
- **Re-offering at the round's start.** The offers queued behind 67 reports, each coordinator saw a different subset at its
  quorum, and a slot with two dead coordinators took 4 rounds (322 ms). They now leave one hop earlier.
- **Rival rosters.** Restarted acceptors named coordinators by the initial roster, the others by the newest, and with t down
  no set had a quorum. A coordinator now answers a foreign set name with its newest decision.
- **Rotating the 48 addressed acceptors under a budget of 64.** With 30 of 67 dead, no window of 48 holds a quorum, and no
  roster can change without a decision. Coordinators now address those that reported.
- **Refusing at the collection deadline.** On a starved host, slots were refused although every controller proposed. A
  coordinator with no offer now waits one more round trip, and then proposes its own.

## Left as it is

If all three announcers of a round after the second die in mid-broadcast, some controllers learn the decision from the
history fetch, a slot or two later. Pulls in every late round would cost 2n datagrams each.
