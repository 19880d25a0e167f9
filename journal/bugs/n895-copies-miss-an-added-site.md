# N895 and N960: the announcements of an added site did not reach restored acceptors in time

- **Found** by reading the fix of [N861](n861-copies-miss-a-running-site.md) (N895), and by a model tester of that fix, on real processes (N960).
- **Symptom:** restored sites, or a `resume`, gave a valid 0 kW while an added site with an order ran, and no datagram was lost.

| | Trigger | Cause |
|---|---|---|
| N895 | The site lacks the backups' term, or the cluster has grown from 10 to 100 sites | Each site announced as if all others did too. Alone, it reached a given member once in as many seconds as there are members, and its period for a committee exceeded the listening time of a smaller cluster |
| N960 | A budget of 24, and several stored terms | The newest terms took the one datagram of the class in each slot. Older terms, the members, and the answer to an unknown reader got none |

- **Fix of N895:** in a stall, each member gets one announcement per second if all run. A site that gets none therefore sends in place of the absent ones, at a rate that grows until one arrives,
  and shortens its periods for the committees. A stall in which all members run has no more traffic.
  The site takes at most half of what the budget has left for recovery, and nothing while it reads the state itself, so that it cannot prolong a stall.
- **Fix of N960:** the announcement to a member goes first, refused committees wait in a queue, and the answer to an unknown reader counts as a reply.
- **Not chosen:** listening for the longest period, which takes 16 s in every cluster, and does not help without the term.
  A fixed higher rate, which multiplies the ingress of the acceptors by the number of members.
- **Test:** `TestCopiesHearAddedSitesWhateverTermsThoseHold`, simulated. Without the fixes, 9 of its 20 cases give 0 kW.
  32 further cases passed, among them growth from 10 to 150 sites at a budget of 24 without the term.
- **Cost,** derived: while few sites run, each spends up to an eighth of its budget on announcements, for the whole stall.

## A lone site of a much larger cluster

A site can send only a bounded number of datagrams while the others listen. One that runs alone, lacks the backups' term, and has a cluster many times as large as theirs spent them on absent members.
This was found by reading, and then reproduced in simulation.

**Fix, in part:** IDs are assigned in ascending order, so the members of a backup are a prefix of them. After 2 s without an announcement, the site also sweeps the lowest 16, 64, 256, ... IDs.

The table counts the simulated starts in which the five restored acceptors missed the lone site.

| Growth | Acceptors | Budget | Starts | Before | With the prefixes |
|---|---|--:|--:|--:|--:|
| 10 to 140 | 0 to 4 | 24 | 48 | 23 | 0 |
| 10 to 150, 279 and 400 | 0 to 4 | 24 | 36 | 18 | 0 |
| 10 to 279 and 557 | 0 to 4 | 128 | 24 | 5 | 0 |
| 40 to 279 | 0 to 4 | 24 and 128 | 24 | 10 | 0 |
| 21 to 279 | 16 to 20 | 24 | 48 | 38 | 9 |

The sizes 140, 279 and 557 were chosen as the worst case: with them, the sweep of all members visits consecutive IDs in consecutive turns.

- **Tests:** `TestCopiesOfASmallClusterHearALoneSiteOfAMuchLargerOne` is the first row. `TestKnownIssueCopiesMissALoneSiteOnASmallBudget` is the last, an expected failure.
- **Cost,** derived: up to 5 more datagrams per slot from a site that hears no other. When an outage ends that has isolated each of n sites, each of the lowest 16 IDs gets about n/12 more per slot, until the sites hear each other.
  That burst is why each prefix gets at most one datagram per slot.
- **Tried, and not chosen:** listening for at least 12 s instead of 3 s gave 0 of 48 in the last row. It delays every restore and `resume` by up to 9 s, fails `TestCopiesWaitForAnOperatorAfterTheNewerPeerHasStopped`, and only moves the limit.
  Derived: at one datagram per slot, a site of a cluster of 10,000 takes 80 s to sweep the lowest 64 IDs, and 21 minutes for the lowest 1,024. The listeners know neither its size nor its budget.
- **Limit:** for the restored sites, a run in which no announcement arrives while they listen equals one in which the site is stopped ([SP2](sp2-resume-ignores-running-site.md)).
  A fix without that wait needs each site to store the committees of all terms beyond the retention, and an added site to fetch them. That changes the disk and wire formats.
