# W9: a release missed a proposal, or an absent group

- **Found by:** a model tester of requests.
- **Symptom:** a proposal at a distant site survived a later release. A release in a disarmed cluster left the next fall waiting.
- **Cause:** that site's cut-off is early, so its proposal began after the release's slot. Waivers came only from a certificate.
- **Fix:** a release is not offered for a slot whose cut-off any controller has passed. It also waives the sites of which the newest roster lists no read quorum.
- **Tests:** `TestReleaseEndsAProposalFromAfterAnEarlyCutOff`, `TestReleaseWithoutCertificatesWaivesAnAbsentGroup`; `commands/proposal_survives_later_release` and `commands/release_while_disarmed_prevents_fall` in repro/.
- **Cost:** with distant sites, a release late in a slot takes one slot longer.
