# Changing the committee

## Problem

Plain epochs travel in the output chain. A committee cannot, because slots are independent instances and their numbers are the time. Suppose a value says
"the new committee decides from slot S", a minority has voted for it, and the cluster is off until after S. A quorum that sees the vote cannot go on, since it may have been chosen.
A quorum that misses it goes on past S. Neither can learn what the other did.

## Options

| Option | Verdict |
|---|---|
| The start slot in the chain alone | The deadlock above. Each further confirming stage only moves it to the last stage |
| The chain, with any valid start slot usable | Safe for rounds, but slots between two valid starts need recovery by both committees, and votes need an epoch |
| Joint quorums, as in Raft | Up to 134 acceptors per slot, against a budget of 128. The first and the last joint slot have the same problem |
| One acceptor at a time | 134 changes, each with a new tree. The overlap of one acceptor survives no lost disk |
| Mandates for windows of slots (Lamport's alpha) | After an outage, every window must be recovered in order, and that needs 64 of 67 acceptors |
| Paxos for the successor, then seals, then a second Paxos in the new committee for the start | The first proposal. Three mechanisms, each with its own rule for lost disks |
| One Paxos instance whose requests seal, as in Stoppable Paxos | **Chosen.** The prepare phase returns the seals, so the value includes the start slot |

A seal is safe before any successor is chosen, because it names a candidate that both committees have confirmed, and any sealed acceptor completes the choice.
The chain still excludes rivals and spreads the result, but agreement does not rest on it: the Paxos value includes the hash.

## Lost disks

| Rule | Without it, in `spec/seal.pml` |
|---|---|
| Each phase needs all but t answers, and one more than a majority if a replier has restarted | Two lost disks reopen the old term despite a slack of 1; one lets a rival be chosen |
| The horizon read returns the seals | An acceptor that has lost its seal votes again |
| A seal phase precedes the prepare phase | An acceptor answers, loses its disk, and reads the horizon before anyone else is sealed. Its answer still counts |
| An acceptor that finds a seal stops at once | (A simplification.) The slot of a seal then needs no storage, and no merging |

Ballots have 40 random bits. Ballots from the slot number, as in recovery, need a horizon that advances, and sealed acceptors stop it.

## No epoch in the votes

An acceptor of both committees could vote in a new slot as a member of the old one, learn of the change, and report that vote to the new one, in the same prepared ballot as the real value.
We planned a term in ten message types and in the vote log. Instead the tag binds the term of the datagram's timestamp, three slots early, and the seals take effect one slot before the new term.
Only controllers that know the choice can then learn the last old decision, so no stale proposal for a new slot exists. It costs no byte and no second verification.

That last old slot is the new epoch's first. Roles follow the previous slot's roster, so they name the right committee without a special case.

## Handover

Normally the new committee's prepared ballot continues the last old decision, and nothing is sent. Otherwise each new acceptor reads the old committee.

| Option for that read | Verdict |
|---|---|
| By the coordinators | They change with every round |
| Recover the old slots first | Recovery waits for a later timely slot, and needs 64 acceptors after a power cut |
| The new committee adopts a minority's vote | The old committee's recovery would not see it, and an adoption ballot of the wrong committee breaks agreement |
| Write the vote back to a majority of the old committee | **Chosen** |

## Results

All simulated, with 1,000 controllers and all 67 acceptors replaced.

| Case | From the command to the start slot | Late slots |
|---|--:|---|
| Storm, 6 seeds of 130 slots | 10.5 to 14 s | None; the slowest took 122 ms |
| 30 old acceptors down | 14 s | None |
| The 67 are also removed | 13 s | None |
| Quiet, emergency/step, slow-disks, trunks, tunnels | 10 to 15.5 s | None |
| All restart while sealing begins | | Valid 0.75 s after the start |
| All are off across the start slot | | Valid 1.75 s after the start |

In the storm, the start slot took 5,240 datagrams instead of about 3,650; new acceptors read each other's clocks then. With 100 ms links, the first new slot waits for the last old
decision, and took 841 ms instead of 535; outputs stayed valid.

## What went wrong

- The timing of the newest roster cut the acceptor list of a slot of another committee: a panic in the engine's random test.
- An acceptor with an empty disk fetched earlier configurations only outside stalls. So it could not read the old committee, and a cluster without slack never resumed.
- Only the new acceptors that the check had reached created a vote log. Lost disks among exactly those left no majority of logs. Now each creates one when it learns the choice.
- Old acceptors that had been cut off from the choice asked each other for the committed configuration, with a backoff, for over 10 s. They now ask whoever states the newer term.
- The request for the next stage named the first slot that it was estimated to reach. With one slow link in the schedule that was two slots ahead, where coordinators ignore it:
  8 of 36,043 campaign runs never left the check.
- A removed acceptor that had lost its disk no longer knew that it had been one, and did not answer the handover. One that had missed a later change could not be asked by recovery.
- A controller with an empty disk got the scheduled configuration before its predecessor, so it was in force at once, and peers followed. Proposals under its higher cap
  then won before the start slot, in 2 of 28,340 campaign runs. The predecessor now comes first.
- A site that was added as an acceptor had no vote log, so t further empty disks stopped the cluster for good: 5 of 28,340 runs. It now creates one when it gets a floor as a non-member.
- That helped only sites that had started early: 4 of 19,785 runs sealed before the site ran. The check now needs the answer of every added acceptor, which confirms its vote log.
  It still counts among the t that are not ready, because it lacks the candidate. A focused scenario went from 0 to 5 passes of 5.
 with a horizon from under a wrong clock would have moved the start slot as far ahead. It no longer answers.
- Wrong guess: while the last old slot is open, roles from the converted roster should beat those of the initial one. With 12 of 60 controllers dead on 50 ms links, 8 seeds showed no difference, so it was dropped.

## Left open

Frames from two committees share no clock, so for 90 s leases assume that both majorities agree. A frame that also covered the old one would be about twice as wide, and exceed the clock bound.

Without slack, the handover needs one more old acceptor if one has restarted. If that is the dead site that the change removes, an outage across the start slot ends only with `resume`.

A member that joins the committee but is down from the check to the start slot has no vote log either. With t further empty disks before the new committee's first decision, only `resume` ends the wait (1 of 19,785 runs).
Requiring its answer would stop a change with t controllers down. Counting its kept disk as an old copy would change a rule for lost disks, and has not been modelled.

In one run (seed 4670153), a slot of the old committee of three stayed open after all had restarted, and its removed acceptor had then lost its disk and no longer knew its role. Recovery probably waits for its answer; that is not confirmed.

## The resulting rules

- **The boundary.** The old committee decides the start slot, and the new one all later slots. From two slots before the start slot, tags bind the new term. So no vote crosses between two views of the committee, and a controller that has missed the change
  takes no part until a probe has told it.
- **Handover.** A new acceptor promises only once it knows the start slot's decision or a later state. If that decision is overdue, it reads the newest state from the old committee, whose further votes are then late, and has a majority of it adopt that vote.
- **Restarts.** The horizon read also returns the seals. An acceptor that finds one does not vote until it knows the choice. No acceptor answers a read for a term that it has left.
- **Open slots** are closed by the committee of their term. So a removed acceptor keeps answering, and should run until no slot before the change is pending.
