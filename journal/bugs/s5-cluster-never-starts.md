# S5: the cluster never starts on slow links

**Found by** the campaign: seeds 5007572, 5008240, 5014078, 5023273 and 6004383.

| How it showed | Cause | Fix |
|---|---|---|
| No clock was ever verified (5008240, and 5011825 after a restart) | Dependents probed every 500 ms, whatever the acceptors' real links carried, so each round trip took seconds | After a reply that is over a slot late, a dependent spaces its probes as if all acceptors had 64 kbit/s. An overloaded acceptor keeps sending such replies |
| Nothing was ever decided (6001110, after the fix of S1) | A coordinator's horizon and proposals fell into one slot. The budget dropped the rest of the proposals, in every attempt | The rest follows in the next slot |
| A few narrow links stayed fenced (5014078, 5023273) | They had missed the roster that ended their roles. The old duties used up the budget, or kept the link busy, so the new roster was never pulled | That pull takes the reserve, and in every fourth slot ignores the backlog |
| Narrow acceptors never verified their clocks (6004383) | Their own probes and fetches, paced for the declared rate, kept 2 s of queue. The queue also hid the real rate | While all round trips of a slot are over 260 ms late, background requests halve, and the arrivals count as a measurement of the rate. The limit then grows by one per slot |
| Nothing was marked with 10 or 14 links that can coordinate (11001661, 11003957) | These links were also the relays and the peers of all pulls, and ran the gathers of several slots | Their budgets count as tight, they relay last, and pulls beyond a quarter of their budgets go to any member |

The second cause was latent before. The earlier promise of S1's fix made it certain for 130 controllers with t = 24 on 128 kbit/s.

**Not chosen:** a backoff for unanswered probes. It cannot tell overload from an outage, and would delay the return from each.

**Cost:** after a late reply, the next probe waits 9 s on average with 1,000 controllers and 9 acceptors, and 1.2 s with 67.

**Test:** `TestClusterStartsOnNarrowLinks`. In the simulator, both cases failed on every seed before, and pass on every seed now (3 and 4 seeds).
`TestClusterStartsOnLinksThatItsOwnRequestsCanOverload` and the scenario `roster-pull-behind-a-backlog` cover the last three causes.

For 11001661, valid outputs rose from none to 7% with tight budgets, to 27% with [skipped slots](../skipped-slots.md), to 38% with the other peers, and to 78% with the other relays.
