# Review of cells, groups and substitutes

This review is model-labelled. Its author wrote none of the code from 8e107f50 to 6f46affc7, which it covers. Feeder groups came later, and are not reviewed.
"Run" means simulated, unless it says otherwise.

## Bugs

| Bug | Found by | Cause | Fix and test |
|---|---|---|---|
| An application was dated 119 ms before it happened, and 59 ms before its due time | Group campaign, seed 10053 | Drifting acceptors had put the committee's time 59 ms ahead of a correct wall clock. A slot must then be due by both. After a stall, the engine tested the present wall clock, but dated the change from the committee's boundary. The checker was right. Equipment saw nothing early; the events and the record were wrong | No change is backdated while the wall clock is behind. `TestLateWakeDatesNoSlotBeforeTheWallClockReachesItsDueTime` |
| A removed site kept its load off after a release | Reading, and then a run | Under a restoration policy it adopted only outputs that were lower in every part. An order for a group of other sites made each later output higher in one part | It compares the grid-wide kW and its own share. `TestRemovedSiteFollowsAFallWhileAnotherGroupIsShed` |

Both tests fail without their fixes. The first guess for seed 10053 was a wrong timer, because its date equalled a cut-off by chance.

## Tests and rules that changed

All were read. The last column says what was also run.

| Change | Verdict | Run |
|---|---|---|
| The witnesses' tests are deleted or restated with acceptors | As strict, or deleted with the mechanism. Several scripts still aim at the peers that were witnesses, which are now arbitrary | |
| A lost disk: others replace the open feeders, and an exempt one is in no total | **A weaker promise**, which the manual and the changelog state. A later commit counts such load again where a row has it, and makes one script strict again | |
| `TestRiseSettlesWithinTargets` at 5 GW | **Weaker:** 431 MW instead of 300. It is an expected failure of BR3, with a bound | |
| The audit's excuses for unknown sites and for absent load are gone | Stricter | |
| Relaxations of the audit in [wrong loads](wrong-feeder-loads.md) | Each is limited to a state that the site cannot observe. One excuses real surplus: the offset of a meter within 3 s of a start, which the manual states. They leave the rules able to fail | With the fixes of the feeders reverted, the relaxed audit fails 3 of 3 scenarios and 6 of 8 seeds. With them, all pass. Seeds 8038 and 98130 pass either way |
| `checkTurns` accepts a feeder that stays open for two turns | Sound: a feeder without any turn still fails | CF2's scenario fails on this rule in the run above |
| `checkSurplus` pauses while load awaits a release | Sound. It pauses until the next fall, as under the policy itself | |
| `isRecordLost` after one lost disk | Follows the weaker promise. **Wider than needed:** any unknown site excuses it, because the totals name none | |
| No report is demanded of a breaker that has been open since before a lost disk | Sound: it does not move | |
| The checker accepts one further command to open after an inhibit | Sound. It needs the timeout and a breaker that never opened, and has its own test | |
| The checker lets a removed site close at 0 kW, and allows for a crew at an absent site | Sound. The first must also test the levels once groups have feeders | |
| The checker accepts epochs with substitutes | It validates the committee, but not that the replaced acceptor was absent. The monitor's unit tests do | |
| The tests of the census's raise are deleted | With their mechanism. New tests require that the write stays unconfirmed, and that a withdrawn request is never shed | |
| `TestEngineMemoryIsBoundedUnderArbitraryMessages` | The sum of its limits rose from 150 to 176 KiB. A leak outside the topology has less room than before, and one inside it 6 kB | |
| The busiest link of `metro-core`: 240 instead of exactly 163 | **Looser:** a rise of up to 47% would pass. The excess itself remains an expected failure | |
| The expected failure N996 uses wider trunks and a crash of the coordinators | Valid, with the same limit. The crash causes the third round that the known issue names | |
| The expected failures T2, with three zones, and LP1 | Valid. T2's rule is unchanged, and LP1 is new | |
| `run` and `up` start to measure after the stride of their start | The wait is bounded, and the checker's rules are unchanged. **The figures no longer include those seconds** | |
| The two tests of prefetches | As strict for the results. They no longer show that a second request starts no second job, which the engine now ensures | |
| The process audit sets `acceptor_timeout_ms: 0` | As strict as before, but **it no longer runs the default**. Only scripts cover substitutes on real processes | |
| The seal's search and model with a bare majority | Stricter: more sizes, and a broken variant that must fail | |
| Pull counts, the wait for late offers, duplicates, flows, new columns and keys, the campaign's capacity of hubs | They follow their designs | |

Four seeds of FL3 were closed only because the draws had changed. That is no fix, and their causes remain unknown.
On new seeds, the campaigns failed in 1 of 1,500 runs with feeders ([FL4](bugs/fl4-opening-across-a-short-release.md)), 1 of 300 with groups ([TR1](bugs/tr1-small-clusters-on-slow-links-and-disks.md)) and 0 of 150 with edge sites.
Both failures also occur at 8e107f50.

## Mechanisms

| Mechanism | Suspicion | Result |
|---|---|---|
| Substitutes | A seal needs one more reply for each restarted acceptor, and cannot be abandoned. So an automatic change could stop a cluster that a bare majority kept running | Refuted. Only a restart after the seal counts, and that stops such a cluster anyway. 72 pairs of runs with 3 to 5 of 11 acceptors dead, and a restart, an empty disk or a pause around the change: no violation, and the longest outage was at most one slot longer with substitutes |
| | Two handovers lose an inhibit, a row or an order | Not found in 24 runs with feeders and an empty disk, or in 24 with groups. The group campaign has no substitutes |
| Cut-off leads of three slots | A request that was offered early survives a release. The campaign draws no link that needs such a lead | Not found in 191 runs with one site at 150 to 400 ms, with releases, orders, crashes and a link that recovers. In 49 more, at 480 ms, that site stayed fenced, because a roster can record only 440 ms |
| Only an offer raises the floor | A site whose offers are always late is never served | **Confirmed beyond the 440 ms that a roster can record, and fixed.** One of 21 sites gets a longer link, and proposes. At 100 to 600 ms its request is shed sooner than in f25f110d. At 700 to 900 ms it was never shed, although at 700 ms the site held leases; f25f110d took 5.5 s. Since such a site takes the longest lead, it takes 2 s. One seed each |
| A named mark ends the wait for an action certificate's `NotBefore` | The test trusts the wall clock until the due time, but a tolerated step can come in between | **Fixed:** the test now uses only the frame and the tolerance. After a step of 23 ms on a link of 12 ms, a site applied 1.4 ms before its frame proved that the leases had ended. They had truly ended 21 ms earlier. A real overlap needs a frame that is also at least 25 ms too wide on one side, and was not produced |
| Commands for groups | A delayed or repeated command undoes a newer one, or gets a false reply | Read only, beside the runs above. None found |
| Cells | The standby's report overlaps the active hub's, or ends a lease early | Read only. Reports pass through the existing tally, and no hub grants a lease |
| Roaming and forwarding | A replay moves an address, or a hub alters a datagram | Read only. A replay within the freshness window can move an address until the next datagram, which costs time only. The inner datagram has its own tag |
| Background tasks | A task reads what the event loop changes | Read only. Items are copied on each change, and a download is frozen while it is decoded |
| Data of f25f110d | Something does not open | Real processes: the slots, the audit log, a block and the epoch are equal at all nine controllers, and the old cluster file is no change (`repro/upgrade/upgrade_keeps_history_and_configuration.py`, new). The three scripts for its inhibits and open feeders pass |
