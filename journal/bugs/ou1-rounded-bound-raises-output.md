# OU1: after an outage, a failed site's bound raises the output

- **Found by:** a model tester of the record of requests, on 14 real processes.
- **Symptom:** while the cluster is disarmed, one site asks for 100 MW and six for 10 MW. One of the six crashes, and the others write 0 kW. When the cluster is armed again, the output rises from 0 to 100 MW.
  With a confirmation count of 2, the hold of a site that had crashed before the outage confirmed such a rise, without any rounding.
- **Cause:** "a bound only keeps the floor from falling" is harmless only while the floor is at most the output. A suspension lets the floor exceed it, so whatever keeps the floor up then raises the output.
- **Fix:** a suspended state has its earlier floor, and a table of the unrounded holds above that which were offered during the suspension (`shedding/deferral.go`). The floor above the earlier one needs k of those.
  A write above it is confirmed only once that table has it. Relays keep such raises exact, and an offer states up to which value it was rounded.
- **Options:** not to round at all while suspended leaves the second trigger, and the first slots, in which relays do not know of the suspension yet.
  To count only the bounds raised during the suspension drops a site whose standing hold is older, and which confirmed the rise before it failed.
- **Cost:** up to 184 bytes of state during an outage with new requests. Beyond about 20 different values, a write in an outage waits for its confirmation until the cluster is armed.
- **After a resume:** the recovered state at first kept the floor of a suspended checkpoint without that table, so a rounded bound, or the step that a resume gives every site, raised the output.
  The summary now has the table, and such a state stays suspended. A change of the table writes a checkpoint. No format changes (`TestResumeRaisesTheOutputOnlyToAnExactHold`, `TestResumeKeepsTheDeferredRiseOfAnAbsentSite`).
- **A rounded expiry (N900):** with a count above 1, a hold from before the outage that confirmed a rise in its first slots entered the table with its bound's expiry. With counts of 5, 7 and 8, a simulated site that then failed
  raised the output after its hold had expired. A site with such a bound now offers its exact hold as soon as its certificates are overdue (`TestRoundedExpiryConfirmsNoDeferredRise`).
  Offering it at any time failed: among 130 holders each raise rounded the bounds again, so the raises never ended.
  **Open:** the rounded expiry still enters if the coordinators lack a certificate that the site has (`TestKnownIssueRoundedExpiryConfirmsARiseInAnUnexpectedSuspension`), or, by reading, if the site has not observed the rounding.
- **Tests:** `TestRoundedValueOfAFailedSiteRaisesNoOutputAfterAnOutage`, `TestRoundedExpiryOfAFailedSiteRaisesNoOutputAfterAnOutage`, `TestHoldOfASiteThatFailedBeforeAnOutageConfirmsNoRise`,
  `TestWriteOfAnOutageIsConfirmedOnlyIfItOutlastsItsSite`, `repro/holds/rounded_bound_raises_output.py`, `repro/holds/dead_site_confirms_rise_after_outage.py`. The specification no longer lets a rounded value explain a rise.
