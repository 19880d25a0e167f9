# N861 and N862: a start from backups missed a running, connected site

- **Found by** a model tester, on real processes. 55b1d67d has both.
- **Symptom:** restored sites went to a valid 0 kW without any command, while a site with an order of 50,000 kW ran, and no datagram was lost.

| | Trigger | Cause | Fix |
|---|---|---|---|
| N861 | The site was added, and the committee replaced, after the backups | In a stall, it announced quickly only to its own committee. The restored one had its turn after the listening time | It announces to the committee of each term that it has stored |
| N862 | The acceptors started seconds apart, and the site's link was slow or the budget small | The last start gave a floor, and so a new read. That dropped the site's state, and ended as soon as the acceptors had answered | A new read keeps the state. One that needs copies asks every member, and waits 2 s for their answers |

- **Siblings,** by reading: `resume` could end after 16 requests to each acceptor, before it had asked every member once (`TestResumeAsksEveryMemberOnASmallBudget`). A read could end between the commit of a fetched epoch and its own restart (no test).
- **Not chosen:** announcing to all members in turn, and listening for one cycle. At one datagram per slot, 1,000 sites would listen for 250 s.
- **Tests:** `TestCopiesOfAnEarlierCommitteeHearAnAddedSite`, `TestStaggeredCopiesKeepTheOrderOfAControllerOutsideTheCommittee`;
  in repro/resume, backups_ignore_added_site_after_committee_change.py and staggered_backups_discard_order.py.
  Simulations of N862 with small budgets passed without the fix, so the Go test withholds the site's replies instead.
- **Cost,** derived: a start from copies takes one request to each member after the last acceptor's start: 15 s with 1,000 sites on the reference link, and minutes with 10,000 sites or the smallest budgets.
  So does `resume`. Each takes 2 s more if a member is absent. A stall sends the announcements once more for each stored term.
- **N962,** found by a model tester of this fix: with 30 sites and a budget of 24, `resume` succeeded after its 5 s timeout, and so got 504.
  The timeout now includes two sweeps of the members, up to the clients' maximum (`TestResumeTimeoutCoversTheSweepsOfTheMembers`). A longer read still gets 504.
- **Follow-up:** [N895 and N960](n895-copies-miss-an-added-site.md).
