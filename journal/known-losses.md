# A known loss is never evidence

Recovery took "I lack this slot" as "it was never decided". That is unavoidable for an old disk, but an empty, corrupt or zeroed one can be recognized
([D1](bugs/d1-replaced-disks-refuse-history.md), [D3](bugs/d3-zeros-count-as-never-written.md)).

## The rule

A reply is intact, restarted or lost. Lost ones count as restarted too. Both phases of recovery, and adoption, need

    majority + max(lost, min(restarted, t))

replies. A majority of them is then intact if at most t disks are lost, or none is old. More than t lost witnesses count only if every member answers.
`recovery.pml` confirms the quorum, and fails with one empty disk beyond t old ones. The rule for witnesses is only tested.

| Loss | How it is known | Stored in |
|---|---|---|
| Empty or corrupt vote log | The floor of that start | The write that creates the new log |
| A decision that has replaced a vote | The ranges that the history has stored | Each snapshot of the vote log, which is where released votes disappear |
| A witness's disk | The slot in which its first record arrived | `identity` |
| A vote past a retention that later rose | The newest such slot | Memory; the log still has the vote |

Directories of format 3 have none of these, and count as intact.

## Options

| Option | Verdict |
|---|---|
| An empty disk votes only after it has fetched the history | Up to hours without that acceptor, and open slots never let it finish |
| Keep the ranges whose votes this process has retired | They fragment, because an acceptor does not vote in every slot, and a restart forgets them. Stored slots are contiguous |
| Use the gaps of the catch-up | They can include stored slots, and a new scan forgets them |
| Keep marking all slots up to the present after any corruption | One bad cell on each acceptor would stop all recovery, and a wrong clock latched the mark. Deleted |
| Close a slot if every member lacks it, however many disks are lost | It may have been reported. `pending` is true, and `refused` may not be |

## Wrong guesses

- Weakening only the first phase's quorum was expected to split a slot. With 3 acceptors and 2 leaders it did not (4.8 million states): a loss lasts, so the second phase then fails. The broken variant weakens both.
- A first start without tokens seemed to need an exception. It needs none: the first voted slot is above the floors of a majority.
- At first no lost witness counted unless every member answered. See [N24](bugs/n24-replaced-witness-blocks-recovery.md).

## Timeouts

Recovery, the catch-up and the state read counted their timeouts in slot numbers, so a clock that went back suspended them. They now count the slots that the process has started, and `resume` uses the monotonic clock.
