# BR4, N706 and N707: a feeder counted as shed on outdated evidence

Found by model testers of the feeders and of the gateways, on real processes. In each case an order opened nothing useful.

| Trigger | Cause | Fix |
|---|---|---|
| A feeder was still open from an earlier event | Its latch was used again | A breaker timeout after 0 kW it is left open: skipped, stranded and stored |
| An exporting or tripped feeder after a restart | No reading meant no meter | The site stores that the feeder is idle, and skips it for 30 s after a start |
| N706: a gateway failed after `close` | Its last position confirmed the next `open` | Only a position from a breaker timeout after the `close`, or after the closing, does. The first fix took any later one; the campaign found that in 2 of 500 runs |
| N707: the load preceded the position | A reclosing discarded any load | It discards only a load of about 0, or one older than 3 s |
| The load changed between the selection and the opening; 9 of 2,000 campaign runs | The latch was that of the selection | A closed breaker's reading replaces it until the command, and after an earlier `close` |

**Tests:** site_test.go; in repro/feeders, `open_feeder_counts_in_next_event`, `restarted_site_opens_exporting_feeder`,
`report_before_close_confirms_next_open` and `load_before_position_opens_exporting_feeder`.

**Cost (derived):** a write of `open-feeders` whenever a feeder begins or ceases to export. A feeder that is selected again before its breaker has
moved waits for its gateway's next report, and is replaced meanwhile.

Deferring all feeders after a start was rejected, because nothing would be shed after a restart of all sites.
An export that begins during the restart cannot be told from an unchanged load. A site that was down from one event to the next still counts its open feeders.
