# OU5: a timed request never ends

- **Found by:** model testers of the documented limits and of the record of requests, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| The only proposal expires, is withdrawn or blocked, or loses its source | Refused slots kept the last setpoint while no site had a hold | They keep only that of a proposal for one slot. The floor keeps a standing one. The specification now requires that |
| A site misses a release, shortens its hold and fails | It offered the rewrite without a raise, and the coordinator invented a bound without an end | A timed rewrite has its raise until the site has seen the slot before it. An invented bound no longer names `http` |
| The same, if a relay merges the raise with one from before the release (found while fixing) | All merged raises were dropped | Those of the offered holds stay |
| An upgrade from 1fb2fd03 | The converted state gave every site a bound without an end | A census of all sites' request files limits those bounds to the highest stored value and the latest expiry |
| `resume` | The same | See [OU9](ou9-lowering-after-resume.md) |

- **Rejected:** a short life for the invented bound. A write that a decision names must last until its own expiry.
  A raise with every fieldbus rewrite on slow links would keep the bounds rounded.
- **Cost:** a client that relied on an expired proposal to keep load shed must renew it. Until the census of an upgrade is complete, a site with stored holds adds about 10 bytes to its acknowledgements.
- **What remains:** after an upgrade, a site that is absent, has lost its disk or has restarted again can have had the only copy of a hold without an end. The other disks are equal with and without that hold, so the bounds wait for `release --absent`.
- **Tests:** `TestOnlyStandingProposalEndsWithItsHold`, `TestTimedRewriteAfterAMissedReleaseExpires`, `TestStoredHoldKeepsItsExpiryAfterAnUpgrade`, `TestUpgradeKeepsAHoldThatAnUnreadDiskCanHave`;
  `holds/expired_proposal_keeps_load_shed.py`, `holds/timed_proposal_after_missed_release_never_expires.py` and `upgrade/upgrade_makes_timed_hold_permanent.py` in `repro`.
