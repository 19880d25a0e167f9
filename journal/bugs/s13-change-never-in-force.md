# S13: a change never came into force

The campaign found seven seeds. A model traced them in the simulator, with prints of each controller's readiness. Several had begun to pass only because other fixes moved the draws, so those were traced on bdbd3e2.

| Seeds | Cause | State | Test |
|---|---|---|---|
| 5019831 | The origin lost its disk, and the only holder had a delay of 100 ms. No draw of a source includes a weak peer | Fixed: every eighth attempt asks any listed peer | `TestChangeCompletesIfItsOnlyHolderIsWeak` |
| 9603493, and S6's 5000314 | A new acceptor was down during the check, and so had no vote log. Its intact disk counted as lost, beside one that was | Fixed, see below | `TestNewAcceptorsThatMissedTheChangeCountAsIntactDisks`, `new-acceptor-without-a-vote-log.yaml` |
| 5005163, 6003007 | All had the configuration, but up to three replicas never completed the handover of requests | The handover has been rewritten for the quorums of the holds. Both seeds pass, and 5005163 on 20 others, without its last kill of fixed ids. Why those replicas waited was not traced | |
| 9600619, 5024497 | The cluster stalls again and again on overloaded links, and also fails to recover without the change. Each stall discarded the partial downloads too | The downloads now continue. **Both seeds still fail** by the overload | `TestInterruptedDownloadKeepsItsChunks` |
| 9604402 | `--permanent-kills` kills a site that the change must add as an acceptor. The change is abandoned, and says which sites to start | **Still fails**: the scenario expects a change that the documented rule refuses | `TestChangeIsAbandonedWhileAnAddedAcceptorIsNotRunning` |

`TestRandomChangesAndFaults` then showed that many new sites mostly ask each other for the earlier epochs, which all of them lack. Such a download now starts at the peer that served the last one, and every fourth attempt asks an acceptor.

None of these fixes adds a request.

## New acceptors without a vote log

A controller outside the committee now stores an empty vote log once it has caught up: the file `no-votes`, with the last slot whose vote it can have lost.
The first real append deletes that file before it is confirmed. Otherwise deleted vote files would count as a mere restart, which `recovery.pml` refutes with `BROKEN_LOSS_COUNTS_AS_RESTART`.
No quorum changes. `TestEmptyVoteLogCountsUntilTheFirstVote` crashes at each step.

| Option | Verdict |
|---|---|
| Every new acceptor must confirm the check | Refuses changes that are promised with t of them down |
| A full vote log at every site | Tried, and it worked. But it takes 256 KiB per site, also in the simulator's memory, and each start rewrites it |
| Infer it: a history, and no stored committee that names the controller | An emptied disk can have fetched both without having caught up |
| **A file of 26 bytes, written in the background** | Chosen |

**Cost:** one synced file in the life of a disk. A copy of the disk from before the controller became an acceptor now counts as an old disk, and no longer as an empty one: it equals the disk of one that missed the change.

The scenario of 5000314 passes on 20 other seeds, but did so before too. Its trace showed the cause: two of three acceptors without a vote log, of which only one had lost its disk.

## A change that stays in `preparing`

Seed 7201222 looked like one. It is abandoned after the documented 2 minutes, and the simulator's origin submits it again. A site is dead for good, another has an empty disk,
and most of the rest have restarted, so some controllers never become ready. That is the case in which [the handover of requests](n25-removal-waits-for-dead-replica.md) waits for a release or a block. Seed 7200801 passes, and was not traced.
