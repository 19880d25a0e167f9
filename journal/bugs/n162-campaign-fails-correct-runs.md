# N162: the campaign failed two runs in which the controllers were right

**Found by** a model that traced runs without recovery.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 14000443, with permanent kills | Restarted acceptors waited for t dead ones, as documented for a committee without slack | The generator draws its faults for a committee. It then removed an undeclared override, which changed the index and so the random target of a declared one. That changed the committee | The declared overrides keep their indexes | `TestRestoringLinksKeepsTheDeclaredCluster` |
| 72000807 | A controller lacked an old decision 100 s after bit flips | A corrupt record is fetched again once it is read. While the outputs were still being observed, the audit's first read came at its own deadline | It reads every 10 s | `corruption-during-an-extended-audit.yaml`, which failed on 5 of 6 seeds |

The controllers are unchanged, so there is no cost.
