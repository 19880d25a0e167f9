# CI2: a fenced site backed off after wide clock frames

- **Found by** a model that ran `TestControllersOnBusyHostsAreLiveSoonAfterARestart` with other seeds.
- **Symptom:** after a restart of all sites on busy hosts, single sites were live only after 2.1 to 3.4 s, in 6 of 400 simulated runs.
- **Cause:** the first frames are wide, because the acceptors have just started too. From the third attempt on, a dependent drew its probe time from 250 ms after its own late wake-up.
  That often put the exchange across a slot boundary, where both hosts are busy. Each wide frame doubled the backoff, although the cluster was on time again.
- **Fix:** the probe time ends with the slot, and on a busy host up to a round trip earlier. While decisions are on time, the first seven retries are about a slot apart.
  If all controllers make them, they take an eighth of the committee's budget. No rule of the verification has changed.
- **Tests:** `TestFencedDependentRetriesPromptlyWhileDecisionsAreOnTime`, `TestRetriesOnABusyHostDoNotCrossASlotBoundary`. With 1,500 seeds, every site is live within 1.4 s.

**Cost,** derived: a site whose clock is wrong sends about three more probes in its first seconds.
