# Late censuses, sites that were never added, and two false reports

Four observations had been noted without a scenario or a cause.

## A census could be too old although its certificate armed the cluster

The guess was that an action delay of 31 with a stride never lets the output fall, because a census was ignored from the age of 34. That alone is harmless: the newest due anchor is 32 slots old.
But a certificate arms the cluster up to the age of 38, so with late verdicts a fall waited for one that happened to be early. `MaxCensusAge` is now 39.

These runs are simulated, with 9 and 40 controllers, 400 and 430 ms of undeclared delay, and syncs of 500 to 750 ms: 20 scenarios with one seed and three falls each.

| `MaxCensusAge` | Slowest fall, in slots from the write to the slot that decides it | Falls after over 50 slots |
|--:|--:|--:|
| 34 | 89 | 10 of 60 |
| 39 | 47 | 0 |

The test is `TestOldestCertificateThatArmsTheClusterConfirmsAFall`. In an outage, an expired bound now stays five slots longer.

With `slot_count: 1`, some of those runs shed nothing for a whole event, although the outputs were valid and the source wrote every 40 slots. Each of its writes met an instance that was decided without an output.
That is the stated limit of a proposal for one slot, and standing proposals were shed in all 60 events. Such a write counts as confirmed once a later 0 kW of its source replaces it, because confirmations are cumulative.

## Replacing the whole committee with sites that start from the edited file

We ran 22 variants on real processes: one, two or five added sites, started before or after their addition, in one change or two, after an earlier change of the committee, with a hold, and with acceptors down.
Each accepted change of the committee was in force after 7 to 8 s. The others were refused at once, most of them because over t of the new acceptors were down or no members.

That refusal said "start them", which never helps a site that is no member. And such sites, if they are the committee of their own file, reported lost disks and recommended `resume`.
It started a second cluster, which was never armed, reported `refused` for decided slots, and had not joined 5 s after its sites were added.

Members do not answer those sites, so they look like a cluster that has lost all disks. But with more than `max_excluded` silent and no data anywhere, a resume gains nothing, so it now waits.
An acceptor refuses the command, and names `config apply`. `TestNewSitesDoNotStartAClusterOfTheirOwn` checks that. If the edited file's `max_excluded` covers all old members, `resume` remains the operator's statement that they are gone.

## Not bugs

| Observation | Result |
|---|---|
| A slot had three `excluded` under a `max_excluded` of 2 | A slot's record has the union over its depths. In 150 runs of nine engines with three failing in turn, 11 records at one controller had three, and no mark had more than two |
| Sites with a clock offset confirmed no writes | Not reproduced. Offsets from 10 ms to 1 h, by a step or from the start, confirmed a rise and a fall in 54 runs of the engine. So did real processes over HTTP and Modbus, in five cases |
