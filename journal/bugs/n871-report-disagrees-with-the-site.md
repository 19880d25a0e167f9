# N871 to N873: the event report disagreed with the site about a feeder's outage

**Found by** a model tester of the feeders, who compared `record` with a breaker model on real processes.

| ID | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| N871 | Four times the energy, if the command preceded the first measurement | The log took the load only with the command, although the site corrects it until the breaker opens | Each reading passes the site's measured pre-trip load to the log | repro/reports/record_keeps_estimate_of_metered_feeder.py |
| N872 | No outage, if the gateway reported the opening over 10 s after the command's end. The withdrawal of unread commands made that common | The log had a timeout, whereas the site lets the next position decide | The first position after an unconfirmed command counts, however late | `TestFirstPositionAfterAnUnconfirmedCommandIsAttributedToIt` |
| N873 | A protection trip counted as a third outage, within 10 s of a repeated order | The time of the repeated command was kept after the breaker had executed it | The closing that precedes that opening uses it up | `TestTripAfterAnExecutedReopeningIsNotRecorded` |

- **Option:** taking the whole attribution from the site would remove the second copy of its rules. But the log must also continue across restored directories and lost feeder files, where the site knows less.
- **Cost:** a trip behind a gateway that was silent since the command counts as an outage, as it counts as stranded load. The gateway's reports are the same if it has executed the command.
- **Changed test:** in `TestOnlyBreakerChangesCausedBySheddingAreRecorded`, the failed breaker now reports closed after its command, as a working gateway does. It had an hour without any report, which is N872's case.
