# S13: a change never came into force

The campaign found seven seeds. A model traced them in the simulator, with prints of each controller's readiness. Several had begun to pass only because other fixes moved the draws, so those were traced on bdbd3e2.

| Seeds | Cause | State | Test |
|---|---|---|---|
| 5019831 | The origin lost its disk, and the only holder had a delay of 100 ms. No draw of a source includes a weak peer | Fixed: every eighth attempt asks any listed peer | `TestChangeCompletesIfItsOnlyHolderIsWeak` |
| 9603493 | A new acceptor was down during the check, and so had no vote log. Its intact disk counted as lost, beside one that was | **Open**, see below | `TestKnownIssueNewAcceptorsThatMissedTheChangeCountAsLostDisks` |
| 5005163, 6003007 | All had the configuration, but up to three replicas never completed the handover of requests | The handover has been rewritten for the quorums of the holds. Both seeds pass, and 5005163 on 20 others, without its last kill of fixed ids. Why those replicas waited was not traced | |
| 9600619, 5024497 | The cluster stalls again and again on overloaded links, and also fails to recover without the change. Each stall discarded the partial downloads too | The downloads now continue. **Both seeds still fail** by the overload | `TestInterruptedDownloadKeepsItsChunks` |
| 9604402 | `--permanent-kills` kills a site that the change must add as an acceptor. The change is abandoned, and says which sites to start | **Still fails**: the scenario expects a change that the documented rule refuses | `TestChangeIsAbandonedWhileAnAddedAcceptorIsNotRunning` |

`TestRandomChangesAndFaults` then showed that many new sites mostly ask each other for the earlier epochs, which all of them lack. Such a download now starts at the peer that served the last one, and every fourth attempt asks an acceptor.

None of these fixes adds a request.

## A fix of 9603493 that is not included

In `votelog.Log.FinishCatchUp`, a controller outside the committee can create its vote log too, with one sync of its floor as the horizon. That costs 256 KiB at each site.
A copy of its disk from before it became an acceptor then counts as an old disk, and no longer as an empty one.

The test then decided, and the scenario passed on 21 of 21 seeds, against 19 on bdbd3e2. 800 campaign runs of up to 24 controllers had the same single failure with and without it.

But the extra sync moves the simulator's draws. `TestTightNetworksReturnToServiceAfterAnOutage/a_gather_fills_the_budget/seed=0` then meets another bug, as 1 of 60 runs of that scenario did:
4 s after an outage, a head that still certifies earlier slots is sent 33 datagrams, with a budget of 32. That needs its own fix first.
Requiring every new acceptor to confirm the check would instead refuse changes that are promised with t of them down.
