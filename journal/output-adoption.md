# A disarmed controller adopts a peer's output

Only a certificate lets a controller apply a slot, and a certificate needs a quorum and timely links. So a site that missed one change
kept the old output for as long as the cluster stalled ([N571](bugs/n571-stall-prolongs-output-mismatch.md)). Now it takes the output from any peer.
[The rule](../docs/protocol/actuation.md#adopting-a-peers-output) needs no quorum.

An applied slot is timely, marked and due, so the applied slots are totally ordered, and each descends from the earlier ones. The adopter has the
output that it would have had with that slot's certificate, followed by a cut. It stays disarmed, so no promise about armed or valid outputs concerns it.

"The newest slot wins" alone would be unsafe:

| Case | Guard | Test |
|---|---|---|
| The controller has no output, so its equipment holds an unknown load | The output must follow the start; see below | `TestControllerWithoutAnOutputAdoptsOnlyOneThatFollowsItsStart` |
| The action delay falls while the peer is cut off | A peer states its output as current only until the end of its lease | `TestOutputIsNotStatedAsCurrentAfterTheLease` |
| Several stale sites return together, and one asks another first | The change waits for a further peer's reply, which costs 250 to 500 ms | `TestReplyOfACurrentPeerSupersedesThatOfAStalePeer` |
| The cluster has superseded a stale peer's fall | [A fall needs a current peer](bugs/n750-adoption-restores-load.md) | `TestStoredOutputFallsOnlyToOneThatWasCurrentAfterTheStart` |
| A late certificate of an older slot | It is not applied | `TestOlderCertificateDoesNotRevertAnAdoptedOutput` |
| A suspended state from old disks, or `resume` | The conditions of `IsWithheld` that prevent a restoration | `TestDisarmedControllerAdoptsOnlyANewerOutputThatItWouldNotWithhold`, `TestResumeAfterAnAdoptionKeepsTheOrder` |
| Other shares, or shadow mode | The adopter holds the output's committed configuration, and is a member of it | `TestAdoptedOutputOfShadowModeKeepsItsEpoch`, `TestOutputOfAnUnknownEpochIsNotAdopted` |
| A rewind or the end of shadow mode has edited the stored output | A stored output is never passed on | `TestStoredOutputIsNotPassedOn` |
| Maintenance | The site neither adopts nor answers | `TestSiteInMaintenanceNeitherAdoptsNorPassesOnAnOutput` |
| A power cut after an adoption | The adoption flags the journal and starts a sync. That one sync is exposed, as in D9 | `TestAdoptedOutputSetsTheFlag` |
| An earlier build | It has another wire version | `TestDatagramsOfEarlierVersionsAreRefusedWhateverTheirTag` |

## A controller without an output

It restarts at T, and a peer without a lease offers the output of slot s, which became due after T. Two runs look the same to both:

1. The cluster has stalled. The equipment has an output from before s, and differs from the peer's until the controller adopts.
2. The peer was cut off, the action delay fell, and the site applied a later slot before T. Its equipment has the newer output.

Refusing in both left a mismatch of 12 s in 1 of 40 simulated runs. So the controller adopts if the output is above its outdated stored one.
Run 2 needs a fall of the action delay, a cut, and a restart without an output, all within one action delay. The site then shows the output of the peers
that it reaches. Equipment that [follows the wiring rules](../docs/wiring.md#what-to-do-in-each-state) restores no load for it.

If s became due before T, run 2 needs only the cut, and can lie any time back. The controller then shows no output until it applies a slot,
or until a peer with a lease answers. In run 1, its equipment differs for the rest of the stall.

## Options

| Option | Why not |
|---|---|
| Store a marked change, and let the next process apply it | It cannot help a site whose disk stored nothing, or that was cut off or paused |
| Emit `applied` for an adoption | That event implies a mark at this controller |
| Command breakers from an adopted output | Breakers follow the slot's window and roster, and others replace the feeders of a site that is not armed, so load could be shed twice |
| Pass on stored outputs | The journal lacks their epoch and suspension |
