# One specification of the output

## Problem

The checker's bounds had grown a copy of each special case of replica groups and of dropped rises. Three known issues (N400 to N402) were disagreements
between the two that nobody had traced, and N245 was a bug of the checker alone. Seven Spin models described the same mechanisms, and none ran the real code.

The design of per-site bounds had been searched only for k up to 2, without changes of the configuration, expiry, blocks, the timeout, rewinds, strides or additive orders.

## Models of the parts that were only argued

These were throwaway Go programs with a breadth-first search. They are not in the repository, because the search of the real code covers the same events, except rewinds.

| Model | Size | States | Result |
|---|---|---|---|
| k = 3, unbounded runs | 3 sites, 1 value; censuses up to 2 slots late, and `resume` | 4,385,144 | No violation; two broken variants fail |
| | 3 sites, 1 value, both releases | 1,336,353 | No violation. Four larger sizes did not finish in 15 minutes |
| Expiry | The following have 2 sites, 2 values, 8 instances and 5 events. The counts add up L = 1, 2 and k = 1, 2 | 6,013,236 | Findings 1 and 2 |
| Blocks and releases | | 9,436,426 | 1, 3 and 4 |
| Changes of k and of the source names | | 18,948,280 | 5 |
| Outages | | 5,949,701 | 6 |
| Strides of 1, 2 and 4 | | 7,334,852 | 7 |
| The timeout | | 2,725,606 | None |
| Rewinds | | 2,080,155 | None |
| Additive orders | 4 values, unbounded, no timers | 218 | 8 |

The counts are those with the fixes. The findings are counterexamples to the design as first written:

1. **A rewrite that its confirmed predecessor covers was protected at once.** That lost a hold after a block that the site had missed, after a withdrawal in between,
   and with a later last slot. The site now needs the decision of the slot before the write.
2. **A clock that is behind at a start** let an old decision with a bound of 0 end the inheritance.
3. **A site that missed a block and its unblock** stated its old hold again.
4. **A running site that missed the decision that completed `release --absent`** forgot its holds, and the next such command ended them.
   I had not foreseen this one: the search found it in the rules that I took for fixed.
5. **Renumbered source names** made a restarted site read the wrong bit of the used sources.
6. **A request that ended in an outage was shed afterwards** with L = 2, because later writes kept extending the raise list that had it.
7. **A first slot that was rounded up to the stride** spared a write from a release in between.
8. **An additive order was counted twice** after a change of the mode or a `resume`, and a rise of the demand skipped steps.

Two guesses were not confirmed: that the timeout can end a live hold early, and that a lower k breaks finding 1's shortcut. Both may need more than five events.
The engine guards against them anyway.

## The specification

`internal/lab/specification` tracks each quantity as a range, because a client cannot see the slot of a command, or whether a write without a reply acted.
It reads writes, replies, commands, decisions, marks and applied outputs. No rule mentions a disk.

| Option | Why not |
|---|---|
| Replay `Decide` in the checker | It needs the offers and censuses, and would agree with the engine's bugs |
| Read bounds and the suspension from the decided state | It would be exact, but would trust what it checks. The audit cannot see them |
| Track every possible state instead of ranges | Their number doubles with each write that has no reply. Not built |

It is stricter than its predecessor in that no loss of disks excuses a lost hold, a Modbus reply binds too, and absent sites without holds excuse no late fall.
It is weaker in these cases, all but the last because the design is:

- With more than three holders, the bound of a site that fails or restarts may be as high as the highest hold.
- No fall is required while more than 16 sites inherit.
- For 3L+6 slots after an interruption, a slot may keep the previous output, because its coordinators may lack a mark. One that changes it is checked in full.
- A slot without an output leaves the next step uncertain by one slot.

It is not shorter: about 1,500 lines, as before. Most of them handle uncertain slots and replies, which no design removes.

Wrong guesses, each found by the campaign:

- A timely mark somewhere does not arm the coordinators: they can have restarted, or sit behind a one-way partition.
- The action delay can rise during an outage, and no record shows it. So the output is certainly frozen only after 24 slots.
- An unlisted site that still acknowledges is not absent for `release --absent`.
- Histories of 1fb2fd03 cannot be judged by these rules: 12 of 65 correct ones got violations. Only their holds and orders are now enforced.

## The search of the real code

It enumerates schedules instead of states, so the engine's types need no copy or hash function. The price is a bound on the events of a run; spec/README.md lists them.
The search and the campaign found these bugs in the first build:

| Found by | Bug |
|---|---|
| The search, with two events | A lowering directly after a restart was confirmed at once, while the inherited bound stayed |
| The campaign | A lower `max_setpoint_kw` restored the load of an additive order. The search had no such event, and now finds it |
| The campaign, without a fault | With k of 6 or more, the raises of five sites were all rounded up to the highest, which kept the floor up |
| `metro-core`, without a fault | With L = 4, two steady certificates in a row failed. The sites stayed armed by a mark that was not due yet, but the coordinators suspended the state for five slots, and dropped a rise |
| The search, with four events | A rewrite at a site that had missed a release raised the floor but no bound, so the output fell again when the site was cut off |
| The search, with four events | A lower write after a restart was confirmed while a census of the previous process could still raise the bound |

One finding of the search with four events was N520, which the specification allowed until [bounds named their sources](sources-in-bounds.md). If only a census has delivered a hold, its source does not count as used.
After a restart, that source's 0 kW is then confirmed while the site still inherits the bound for another source. Marking all sources as used would make most restarts need a command.

## Results

With those fixes, the search with four events made 3.7 million runs, in 9 minutes on 6 shared cores. One violated the specification, which was wrong there:
the withdrawal of a hold that has expired needs no census. Only that branch was run again.

Three simulated campaigns on new seeds had no output outside its bounds:

| Options | Runs | Outputs checked | With equal bounds | Other failures |
|---|---|---|---|---|
| `--seed 30000 --max-controllers 20` | 1,250 | 576,301 | 77% | One round bound; one change that the generator should not have drawn |
| `--seed 50000 --holders` | 1,000 | 409,228 | 90% | One round bound |
| `--seed 70000 --max-controllers 150` | 400 | 180,385 | 77% | None |
