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
- **Limit,** derived: a site can send only a bounded number of datagrams while the others listen. One that runs alone, lacks the term, and has a cluster many times as large as the backups'
  can spend them on absent members. For the restored sites, that run equals one in which the site is stopped ([SP2](sp2-resume-ignores-running-site.md)).
