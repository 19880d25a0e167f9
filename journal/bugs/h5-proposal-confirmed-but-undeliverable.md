# H5: proposals were confirmed and never acted

- **Found by:** three model testers.
- **Symptom:** a site accepted every write without an uplink, after a restart without a quorum, and for 200 ms after a restart while blocked.
- **Cause:** an unknown roster counted as one that lists the site, and a process without any decision was taken for a first start.
- **Fix:** a request needs a recent decision, an observed state, and a recent roster that lists the site, or else a reply within the last second. The first fix still searched from the newest *known* roster, which was the one from before the cut. The script passed with it, and only the Go test showed the gap.
- **Tests:** `TestProposalsAndWithdrawalsThatCannotActAreRefused`, `TestStoredWriteIsNotConfirmedBeforeItHasRaisedTheFloor`; `links/site_without_uplink_accepts_proposals`, `requests/restart_accepts_*` and `commands/blocked_site_confirms_after_restart` in repro/.
- **Cost:** after a start, proposals are refused until the first decision.
