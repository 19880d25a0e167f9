# T6: service is late after a staggered restart with t acceptors down (open)

- **Symptom:** 100 controllers restart over 3 to 6 s, and 30 acceptors stay down. In 12 of 120 simulated runs, service returns more than 2 s after the last start, at worst after 3.7 s. In 3 of them a site is live late too.
- **Test:** `TestKnownIssueStaggeredRestartDelaysService`.
- **Cause**, from two traces: clocks and horizons are read in time. But the initial roster lists the dead, and only a decision, a timeout, a draft and a further decision replace it. Until then:
  - A round needs two of its three coordinators, and 30% of the candidates are dead. Slots took 4 to 13 rounds.
  - A coordinator sends 66 datagrams for the horizon and 66 for its proposal, on a budget of 128. Open slots often have the same coordinators.
  - The first draft unlists running sites whose relays are dead, and the late slots raise the stride, which delays their next lease.

| Option | Late service in 80 runs |
|---|--:|
| The horizon goes only to acceptors that have reported | 9 |
| The proposals of later rounds too | 9 |
| The end of a stall clears the backoff | 10 |
| All three | 13 |

None is distinguishable from the rate without it. A fix must keep the roles from acceptors that have not reported, before any roster says so.

Since acceptors [pass on split proposals](n572-three-different-proposals.md), 2 of 40 simulated runs are late, at worst after 2.3 s. That is too few to show a gain.

That was tried locally: while nothing is marked, an acceptor skipped each round in which two coordinators are acceptors from which it has received nothing since its start.
Service was late in 12 of 80 simulated runs instead of 9, and at worst after 3.9 s instead of 2.4 s. It was not kept.
