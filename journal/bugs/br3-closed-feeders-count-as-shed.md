# BR3: closed feeders counted as shed

- **Found by** a model tester of the feeders, on real processes.
- **Symptom:** a site lost its link in the slot of a fall, or its report missed one witness, or it was in maintenance. 2 MW were off for an order of 20, and `fleet` said 22.
- **Cause:** a witness's copy stayed valid until a newer one arrived, and an unlisted site sent none.
- **Fix:** a copy expires with the window: once a slot that lists the site removes one of its feeders, an older copy is stranded. Witnesses
  compare copies at an unlisting. An unlisted site reports a closed breaker.
- **Tests:** `cut_after_fall_counts_closed_feeders`, `first_witness_keeps_old_report` and `maintenance_site_counts_closed_feeder` in repro/feeders.
- **Checker:** whenever a window closes a breaker, the lab requires that the true load behind the other open ones covers 90% of the output. With feeders in every run, 55b1d67d fails that in 15 of 300 (simulated).
- **Cost (derived):** a site that fails during a fall can be replaced entirely. No delay, and no format change.

Closing only after one witness has answered fails if another one reports. An unlisted site's whole report would revive an earlier event's off load.

**No fix:** a dead site's breaker stays open, or a crew closes it. No running controller gets a message in either run. That load still counts, because otherwise each crash would shed twice.

## What remains

[Rows](../absent-site-rows.md) have replaced the witnesses. A site that returns without its disk inherits only what a row proves for it alone, and one that was never unlisted has no row:
`TestKnownIssueImmediateReturnWithoutADiskShedsTheLoadAgain`. A site that fails during a rise is replaced with all load that no complete certificate has had. No controller can tell whether those breakers have opened.

## An attempt with witnesses

A site that fails while one feeder is to close had all its feeders stranded, and replaced.

One attempt stranded only the load of the feeders that had left the window, at the highest load factor of the copy, and everything after a missed slot.
Simulated, with 12 sites and an order that falls to 12 feeders of 8 MW:

| Case | Now | Attempt |
|---|---|---|
| The site stays down | 14 open, 16 MW stranded | 13 open, 8 MW stranded |
| It returns with its disk | 13 open | 12 open |
| It returns with an empty disk | 13 open, and 104 MW stated as shed or stranded | 13 open, but 100 MW stated |

The Go tests of the feeders passed, but the last row is a wrong figure, so the change was not kept. The copy still names both points, and the site divides the remaining off load between them.
Dropping the point would hide that its breaker can be open. A fix needs a copy that marks each point as off or stranded, on the wire and on the disk.
