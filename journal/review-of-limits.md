# Review of test limits, checker rules and caveats

A model-labelled review of what changed from 9b27cf8 to df5a70f, by a model that wrote none of those changes. It read the diffs of the checker, the campaign, the
acceptance tests and the audit, and the removed assertions of the engine's, storage's and servers' tests. The audit's changes before b1f4541 were reviewed
separately ([audit](audit-emergencies.md)). All runs are simulated. The fixes marked † are the reviewer's own, so this review does not cover them.

## Changes that hid a fault, or could have

| Change | What passed | Now |
|---|---|---|
| The bounds protected a request through a restart of its group only after 5 s | An engine that ignores its stored records fell from 90,000 to 0 kW after a restart of all controllers | † Protected from its first mark |
| The bounds allowed any output once no member of a group had run throughout | **A real fault.** With a site and two replicas dead, the return of the third, stale or with an empty disk, restored 90,000 kW. b1f4541 held it | † A member that returns needs another's answer, or a release |
| A refused slot may continue a slot without an output | Upward: the lasting 5,000,000 kW of a minority's vote, since fixed. Downward, the allowance was still there | † Only an undecided slot lowers the bound. No alarm in 1,500 runs |
| The clock error followed the real round trip | A step of 121 ms. After the correction to 25 ms, still a step of 60 ms if the clock also drifted by 5 ppm | † Drift up to 100 ppm keeps the limit. A run with a faster drift anywhere still has the wide one for every drifting clock |
| `TestDecisionsResumeAfterAllLinksTurnNarrow`: one marked slot in 40 | A cluster that never recovered | Every slot, and the recovery check |
| Networks and permanent link changes only where the configured committee fits | Failures to recover on links that `init` accepts | Only links that `init` refuses end, at slot 279 |
| Rounds compared only for decisions within the slot (already at 9b27cf8) | `rounds: 0` in a complete total of a slot that took 8 | † The decision's round replaces 0. `hops` stays 0 |

The replica's fix has a price: both references now require no fall while such a member is its group's only one. Requiring two answers would also
cover two stale members. It was not built: after a restart of 1,000 controllers with 30 down, 1.3 groups are expected to lack two members, and would block every fall.

## Changes that hid nothing

| Change | Reason |
|---|---|
| Calm test: 4,700 to 4,750 datagrams, 3,300 to 3,750 calls | At 9b27cf8 an offer was a reply, and no call. Restored: 4,700 (measured 4,557), and 2,994 for the calls without offers (2,505) |
| Round bound after all controllers were dead | It adds the controllers that were down, and exempts no slot |
| All clocks step together | Stricter than before: 5 ms around the moved boundary. An engine that is always valid still fails. † Steps of seconds gave two more false alarms, now removed |
| A step's error lasts 2 s after it is undone | 30 ms, against 41 ms before |
| Promise 4 under the timeout certificate | The rule is unchanged. But no whole-engine test reached it; see below |
| Bounds: 3L+6 marked slots to follow a request | A fall that waits for every 16th slot fails half of the runs |
| Recovery check: valid for 99% | It was one instant of liveness. After its first 12 slots, a disarmed output counts only as invalid |
| Shares add up to min(output, total load) | The old sum gave a site more than its load. The new test also bounds each share |
| `TestStepAfterASlowRoundTrip…`, deleted | `TestStepFencesAtOnceOnASlowLink` requires 17 ms instead of 39 |
| `TestVerifiedClockIsReplacedOnly…`, deleted | One acceptor's frame can now move a controller's schedule. That controller is fenced until the next frame |
| `TestLeafBypassesOnlyAParent…` waits three hops | The bypass now waits for a parent that pulled too. All counts are unchanged |
| `TestHoldEndsWithTheLastSlotOfADeadProposer`: three slots later | The documented price of the census |
| `TestOutputIsInvalidWhileTheCertificate…`: one-slot proposals | Standing ones that alternate in every slot no longer lower the output on long links, so the test saw no change |
| Audit: `output-on-time`, `highest`, `quorum-decides`, `healthy-included`, `counts-present` | Each follows a documented rule, is bounded in time, and allows no other output |
| Audit: `hold` in refused slots, `hold-end` of 5 s during faults, `output-depth` before a kill | The bounds replace the first, and the reply's own depth the last. Without faults, a fall still has 2 s |
| Audit: `counts-linear` allows 8n in an emergency | Replication's documented cost. It does exceed the earlier target of 7n |
| `checkWithinBudget` takes each link's own budget | Equal on uniform links, and stricter for narrow ones |
| The requests' property test needs a binding lower bound in 4% of its slots, not 5% | It has 1,250 seeds instead of 1,000, so the same number of such slots |
| `TestKillDropsDatagrams…` times its kill; the test of total data loss has no commands | Both keep their assertions |
| Certifier tests that a listed controller is never counted out | The timeout certificate replaces that rule, and has its own tests |
| `chain_without_slack` needs two lost disks; `BROKEN_BINDING_ABOVE_HORIZON` needs one | One lost disk must now pass. The broken variant must still fail |
| Deleted tests of holds, link tests, suspects and the analytic plan | The mechanisms are gone, and what clients see has new tests. `TestCommonPathDoesNotAllocate` has no successor |

## Changes that remain in doubt

- **`init` refuses more links, and the campaign follows it.** That changes 6 of 1,000 scenarios, and the same 3 of 600 runs fail with either filter. At t = 30 it rightly
  refuses 128 kbit/s with 50 ms and 256 kbit/s with 100 ms, which were valid for 10% of a run. It also refuses 256 kbit/s with 50 ms, which was valid throughout (300 controllers, one seed).
- † **A faulty acceptor's clock error now takes one more acceptor's round trip.** One of three restarted 43 ms behind, beside one fast and one slow peer, and was live within its
  documented bound. The checker had counted the acceptor's own clock as a witness against it. This loosens a rule, and one case of `TestValidOutputsAreEqual`.

## Broken engines

Each ran the campaign's seeds 1 to 150 with up to 16 controllers, until 12 runs had failed. The failure of the intact engine is subtracted.

| Defect | Failed runs | Otherwise caught by |
|---|--:|---|
| No replication | 12 of 17 | |
| A fall only in every 16th slot | 12 of 23 | |
| A certificate is used before the leases end | 11 of 88 | |
| Valid without the due slots | 11 of 103 | |
| A dead site confirms a rise | 11 of 108 | |
| Armed with an old output | 8 | |
| A lease without a run of decisions | 7 | |
| An older command applies | 3 | |
| A fall although a group is absent | 2 | |
| Replicas adopt nothing | 1 | |
| Stored records are ignored | 0 | `protocol/stage/requests` |
| Unverified copies count | 0 | `protocol/stage/requests` |
| An unblock revives requests | 0 | `protocol` |
| Steps are ignored | 0 | `protocol/liveness/clocksync` |
| A timeout certificate grants every level | 0 for promise 4 | † `TestTimeoutCertificateClaimsNoMarkOfALiveController` |

The checker reports each of the last five in a scenario written for it. So the quick campaign is too short for them, but not blind.

## Caveats

| Caveat | Verdict |
|---|---|
| Follow a restarted controller's higher share at once | A fault: equipment would shed an old disk's load for a second (reasoned, not run). Equipment now waits 2 s for `armed` |
| A minority's value becomes the output; every acceptor has an empty disk; merged holds; the test value after shadow mode | Fixed in this round |
| A late write on a connection that its client left open | Still wrong until the next write. It cannot be told from a pool's ([superseded writes](superseded-writes.md)) |
| A one-slot proposal can be lost; a refused slot keeps the last setpoint; no action beyond `max_excluded` | Specified behavior |
| Oscillators beyond 100 ppm | The campaign draws up to 16,000. One run in 2,600 marked 30 ms early at 15,362 ppm. The checker has no exemption for it |

# Second review

A model-labelled review of what changed from a6c57c1 to 24477eb, by a model that wrote none of those changes. It read the diffs of the checker, the campaign, the recovery check
and the audit's earlier checks, and each hunk that removed a line from a test or a Spin model. It did not review the new epoch checks or the audit's new steps. All runs are simulated.
Nobody else has reviewed its fixes, marked †.

## What hid a fault, or could have

| Limit, filter or caveat | What passed | Now |
|---|---|---|
| Every controller of a campaign run returns | **A real fault.** Only acceptors have a vote log, so every other controller's requests counted as from an empty disk. After a restart of the cluster with load shed, one dead controller prevented every fall | † A stored output shows a kept disk. `cluster-restart-beside-a-dead-site.yaml` |
| Caveat: the state names the stale replicas of 16 sites. The bounds exempted the rest | **A real fault.** With 20 controllers absent, two stale replicas lowered 80,000 to 10,000 kW, without any lost disk | † The state flags the overflow until the floor is 0. Without the site, verification then takes all three replicas. The bounds drop the exemption, and require no fall from two replicas meanwhile |
| Allowances for drift above 100 ppm | They followed the run's fastest drift. So they excused promise 4 for a clock at 5 ppm, and a step gained up to 16 ms per second | † Each fault's record has its own drift. The allowance during any link fault or pause stays broad, but reaches no clock within the assumption |
| Twice the ingress budget during a backlog | Only the receiver with the most datagrams was compared: 129 at a budget of 128 hid 33 at 16 | † The highest ratio is compared |
| No run noticed a change that does not wait for the handover of replicas | That broken engine | † `TestHoldOfAStoppedSiteSurvivesTheRemovalOfAllItsReplicas` drops the replication for 8 s, and fails with it |

For the overflow, letting no replicas verify each other would also protect a request that all three have missed. It was rejected: after a power cut, each dead site would then prevent every fall.

## Permanent kills

Up to t controllers never restart. Before the fix above, 13 of 600 runs failed. Four shed too much, and one missed the round bound. Eight waited for disks, as documented for a committee without slack in which
dead and empty acceptors add up to t. The generator now avoids that. After the fix, 6 of 1,200 runs with up to 40 controllers failed:

| Runs | Failure |
|--:|---|
| 3 | All survivors stayed fenced, on undeclared slow or tunnelled links. These files passed on a later commit, but another run of the kind still failed there |
| 2 | After a power loss, no survivor stored a reported decision, and recovery had no quorum. This is a documented limit. The checker's read-back can still report it under promise 2 |
| 1 | Slots stayed `pending` up to 4 s after narrow links had recovered, with 8 of 18 dead, and were never closed |

So `--permanent-kills` is off by default. To turn it on, the read-back must allow for the second case, and the survivors must recover in the first.

## The capacity filter

Of 20,000 drawn scenarios, the earlier formula of `CheckCapacity` refuses some network in 1,243 (6.2%), and the new one in 1,256 (6.3%). Both ran on the present overlay, without changes of the configuration.
85 scenarios differ, 49 of them by a new refusal. The 46 of those with up to 150 controllers ran on their refused links: 3 failed with their own workloads, and 13 in a lasting emergency in which
every request keeps rising. So the filter removes about 3 failures in 20,000 runs. It is conservative: 32 of the 46 passed both runs.

## What hid nothing

| Change | Reason |
|---|---|
| Doubled cost limits during a backlog; the higher of two epochs' limits | The worst case and the mean still apply. A backlog needs a start, a fault or a loss |
| A count covers the members of either of two slots | They differ only at a change, and the sum must be exact for one |
| No fall is required while a group's members may be stale, empty, or unverified with a fault | It follows the documented rule, for each group. The earlier rule waited for a whole cluster without faults. This one reported the first fault above |
| A disarmed output during outages of its own link | It needs `burst_ms`, and still counts toward the 1% of invalid time |
| Faults during changes keep to the lowest t of all files | That is each epoch's assumption |
| `records.pml` loses two necessary assumptions and a variant; `validity.pml` loses the peer's validity | Both properties are stronger. The variant's rule is gone |
| The tag no longer binds every cluster parameter | The configuration's hash does, and a stored record with every field is tested |
| Replaced tests in `iec104`, `config`, `storage`, `requests`, `backoff` and `broadcast` | Each states the new rule with exact values. No release called the removed `SaveConfiguration` |

## What remains in doubt

- The round bound is not checked if a queue exceeds 150 ms within 10 s of a fault, even if the engine filled it. A storm is always that close to a fault.
- The audit's `hold` ends under a higher confirmation count whenever the output is above the hold, not only after a rise. The bounds keep the exact rule.
- The test of a lossy relay now has several. It is no stricter, and nothing in it covers a single one.
- **A wrong output remains.** One replica misses a request, the rest of its group goes down, and the site returns from an older backup beside that replica. They verify each other, and 80,000 kW
  fall to 0 (reproduced with the registries alone). An old disk looks like a kept one. Waiting for every member would close this, but after a power cut any dead controller would then prevent every fall.
