# N1223: simultaneous inhibits exceed the acceptors' budgets

Open. All runs are simulated.

- **Found by** the fault campaign with permanent kills, seed 4700149. Of its faults, it needs only an inhibit of one feeder at 279 of 561 sites.
- **Symptom:** an acceptor is sent up to 319 datagrams in a slot, with a budget of 96, and 16 of 50 slots exceed a budget.
  Two of 6 slots with a proposal miss 150 ms, a change acts after 500 ms instead of 251, and outputs are valid for 97.8% of the time. Without the inhibit, none of that happens. No safety check fails.
- **Cause:** a site sends each new [stamp](../../docs/protocol/feeders.md) to all acceptors at the start of the next slot, here to 31. Only the first queries of new directories are spread over slots, by `queryingSitesPerSlot`.
  The backoff of `recordRequest` has no jitter, so the sites repeat their dropped requests together: one slot had 8,524 `Witness` messages. The end of the inhibits is a new stamp too.
- **Test (expected failure):** `inhibit-stamps-exceed-the-acceptors-budget` in testdata/known, with 120 sites. It fails with 10 of 10 seeds, and with 3 of 3 on `5d674567`.

**Untried:** spread the stamps and their repetitions over slots by the site's ID. The reply to an inhibit waits for half of the acceptors, so that would delay even a single one in a large cluster.
