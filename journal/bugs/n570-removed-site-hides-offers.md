# N570: a removed site's offer hides the others

Relays keep the highest k proposals, under the configuration that they know. In an epoch's first slot that is the previous one.
Since `c95df5f1`, the coordinator then dropped the standing proposal of a site that the epoch removes. If it was among the highest k,
fewer than k remained, and the slot was refused without any fault. The other sites' proposals for that slot were lost, also with k = 1.
The same held for a site that loses all its sources.

| Option | Result |
|---|---|
| Revert `c95df5f1` | Not taken: the removed site's hold gets a bound again |
| Relays drop the sites that the pending epoch removes | Not taken: a change can be pending for 2 minutes and then fail, and those sites' proposals must count meanwhile |
| Relays keep a second ranking without those sites | Not taken: it doubles an offer's requests, for one slot per removal |
| The proposal counts for the first slot only, and leaves no hold | Chosen. The specification already expected it. The load of a removed site that still runs is restored one slot later |

| Simulated scenario, seeds 1 to 30 | Failed runs before | After |
|---|--:|--:|
| `removed-site-confirms-a-rise` (k = 5) | 29 | 0 |
| `removed-site-has-the-highest-offer` (k = 1) | 1, and its own seed | 0 |
