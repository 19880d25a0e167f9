# S5: the cluster never starts on slow links

**Found by** the campaign: seeds 5007572, 5008240, 5014078, 5023273 and 6004383.

| How it showed | Cause | Fix |
|---|---|---|
| No clock was ever verified (5008240, and 5011825 after a restart) | Dependents probed every 500 ms, whatever the acceptors' real links carried, so each round trip took seconds | After a reply that is over a slot late, a dependent spaces its probes as if all acceptors had 64 kbit/s. An overloaded acceptor keeps sending such replies |
| Nothing was ever decided (6001110, after the fix of S1) | A coordinator's horizon and proposals fell into one slot. The budget dropped the rest of the proposals, in every attempt | The rest follows in the next slot |

The second was latent before. The earlier promise of S1's fix made it certain for 130 controllers with t = 24 on 128 kbit/s.

**Not chosen:** a backoff for unanswered probes. It cannot tell overload from an outage, and would delay the return from each.

**Cost:** after a late reply, the next probe waits 9 s on average with 1,000 controllers and 9 acceptors, and 1.2 s with 67.

**Test:** `TestClusterStartsOnNarrowLinks`. In the simulator, both cases failed on every seed before, and pass on every seed now (3 and 4 seeds).
