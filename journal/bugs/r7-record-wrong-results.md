# R7: the record called unserved requests applied, no output 0 kW, and untaken load taken

- **Found by:** model testers of the operator's tools and of configuration changes.

| Symptom | Cause | Fix |
|---|---|---|
| Successful maintenance was NOT APPLIED | It has no slot | It is "done" |
| A released or expired proposal was applied by a later order | Commands ended no request, and each proposal got 60 s for repetitions that the log omits | Decided releases, blocks and orders end requests across sites. In the 60 s, only a slot that the proposal won counts; another sufficient output makes the result unknown |
| A site without an output read 0 kW | The formatters ignored an applied slot of 0 | An empty cell, "no output", and an unconfirmed share |
| 23,333 kW were missing, and the report said 0 | A cut-off site's share was computed with the loads of an epoch that it lacked | Each share uses the epoch of the site's applied slot, which is fetched if it precedes the range |

Reading the code showed one more: the entry of a write that was not confirmed has no slot, and so ended its own request, which then read NOT APPLIED. The two entries are now merged.

- **Rejected:** logging the lapse of a proposal. It would replace "unknown" by an answer, but needs a timer per source, and a crash loses it.
- **Tests:** `TestOnlyAStandingRequestIsApplied`, `TestCutOffSiteKeepsTheShareOfItsEpoch`, `TestUntakenAndUnconfirmedShares`; `reports/record_request_results_wrong`, `reports/record_invents_zero_output`, `reports/report_misses_untaken_share`.
- **Cost:** none. JSON keeps `output_kw: 0` without an output, so that readers keep working; `applied_slot` is absent then.
