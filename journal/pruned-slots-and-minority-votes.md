# Results that changed afterwards

## Pruned slots

A pruned slot reads like an open one. Five real controllers ran for 700 s with a retention of 1,024 and one acceptor down, and restarted with 100,000.
Recovery then refused 1,471 of 2,814 reported slots. Now none changes and those 1,471 give 410, also when b1f4541 wrote the directories.

| Option | Verdict |
|---|---|
| Never answer below the own oldest slot | The returning acceptor hands out older slots, and the pruned ones become a hole |
| Store the clock's slot minus the retention | A wrong clock would close true history for good |
| Store the end of the deleted segments before deleting, and pass it on | **Chosen.** Passing it on outlives the replacement of all disks |

Old formats recorded nothing, and a replaced disk has deleted nothing yet. So a rise of the retention also marks what lies before the oldest stored slot.
That can be too high on a disk that is still fetching, which is why the mark stops recovery at once, but fetching only after 16 attempts.

## The upgrade from format 1

Its votes have no output state, and the first coordinators used their own last output. With 10 of 30 real controllers behind, 5 of 12 upgrades took the older value.
The last output is now a predecessor with ballot 0, so the quorum of promises finds the newest, and any real vote outranks it: 0 of 24.

That predecessor also outranked every *earlier* vote, with a state that had only the kilowatts. In campaign seed 3020039, two acceptors applied slots while their disks
refused votes, and two of the three voters came back with old disks. The output was right, but a block was gone. A promise now carries the vote and the output separately. Merging them at
each acceptor would need no new field, but the acceptor with the newest output need not have the newest vote.

## A minority's vote

A slot must continue the newest reported vote, which can have been applied. Recovery, with another quorum, could then refuse that vote's slot.

| Option | Verdict |
|---|---|
| Recover the slot first | After a power cut that needs 64 of 67 acceptors, and service must resume with 37 |
| Inherit only decisions, and sync them before applying | With an action delay above 1, the next slot's promises precede the decision |
| A promise closes all earlier slots | Every boundary would interrupt the rounds of a coordinator chain |
| Roll back when the slot is decided otherwise | The wrong output has been applied by then |
| Write the vote back to a quorum, and let recovery wait for a later timely slot | **Chosen**, only where the new output depends on that setpoint |

Wrong guess: while the earlier slot's rounds run, the later one can wait for them. In a chain of 28 coordinators that stalled the cluster, and the chain's slot
was left to recovery on all of 10 seeds. The later slot is now decided without an output state.

A copy must not count as a vote, because it ignores promises; Spin splits the slot otherwise. For the same reason it cannot outrank a later ballot's other value, which
may have been chosen if t disks are old. `chain.pml` shows that case with `WITHOUT_LATER_BALLOTS`.

## Two setpoints in one slot

One of five acceptors voted for 5,000 kW, and two for 70 kW in a higher ballot. Those two returned only for recovery. The output was 5,000 kW, and the slot recorded 70.

| Option | Verdict |
|---|---|
| Recovery prefers a copied value once it can prove that the higher one was not chosen | Another coordinator's request can overwrite the copies after the output has continued them |
| A copy is never overwritten | Two coordinators can divide the acceptors for good |
| Run recovery before the output continues | By its budget about 1 s more without outputs |
| The output state names the setpoint that it continues | Needs an entry for each open slot, in every vote |
| The promises that report the copies are the first phase of a ballot above all rounds | **Chosen.** One more round, only where the output continues a minority's setpoint, and no new message |

The ballot outranks the rounds, so it needs recovery's quorum, or t old disks could split the slot. Without that quorum the copies must do, and the case remains. No protocol
that keeps the other promises can close it. Take a power cut after which 37 of 67 acceptors return, and one of them reports the value A:

1. The 30 absent ones may have chosen and applied A, with three more whose disks are old, so the output must continue A or wait for 64 acceptors.
2. When they return, four of them report B in a higher ballot. B may have been chosen and reported, with 30 more whose disks are old, so promise 1 requires B.

Waiting would leave a storm without outputs for the sake of a record. Leaving the slot pending would make the output no more traceable.

A second case needed no absence. If a slot decided another setpoint *without* an output state, a minority's vote stayed the newest state, and was adopted once the others had
retired their votes. An acceptor now replaces such a vote when it learns the decision.

`adoption.pml` first had recovery as a fifth ballot, and exceeded 25 million states. Checking that every higher ballot has the value takes 1.6 million.

## Rules without a test

| Removed | Fails now |
|---|---|
| Recovery's votes are synced | `TestBothPhasesAreAnsweredOnlyAfterTheirVotesAreSynced` |
| Uninformed promises raise the quorum | `TestRestartedAcceptorsPromiseDoesNotCompleteAMajority` |
| A late vote stays late | `TestLateVoteIsReportedAsLateInEveryRound` |
| The floor after time goes back; the stored horizon | `TestNobodyActsInASlotAgainAfterAllClocksGoBack` |
| Corruption counts as a lost vote | `TestAcceptorThatHasFoundCorruptionDoesNotCompleteARecoveryQuorum` |
| A decision's horizon, removed or one too high | `TestDecisionPermitsExactlyTheSlotsUpToItsHorizon` |
| The stored output | `TestUpgradeFromFormat1ContinuesTheNewestOutputWhoeverCoordinates` |

The first test of the floor passed without the rule: later slots were decided, and retired votes blocked the old ones too.

## The resulting rule

The newest vote can be a minority's, which recovery would miss. So an output inherits its setpoint only if a quorum reports it. While that
slot's rounds still run, later slots are decided without an output state; afterwards the acceptors **adopt** the vote. In one round they copy it, and in a second they
accept it in a ballot above all rounds, if enough of them answer for [recovery](../docs/protocol/recovery.md). A vote whose slot has decided another setpoint is discarded.
A stored output that is newer than every vote replaces only the kilowatts of the newest state.
