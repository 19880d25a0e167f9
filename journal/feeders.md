# Shedding whole feeders

**State:** the table, the rules and the interfaces exist and are tested. The engine uses none of them, so controllers refuse a feeder table. [What remains](#what-remains) lists the steps.

## Problem

A share is a number, and a site can only open breakers. With feeders of 8 MW, the shares of a small order round to far too much or too little. Nobody takes the share of a dead site,
a failed breaker is invisible, a hospital cannot be exempted, and the same customers stay off for a whole event.

The chosen design puts an 11-byte **window** into each decision. It selects feeders from one fleet-wide **merit order**, so sites cannot disagree about them.
Acknowledgements sum what is really off, and the next decisions correct the window. `internal/protocol/setpoint/allocation` has the rules.

## The table

`init --feeders FILE` and `config apply --feeders FILE` read the columns `site` (a name), `feeder`, `nominal_kw`, `priority` (1 to 255, or `exempt`) and optionally `point` (0 to 249).
The limits are 100,000 feeders, and 250 at one site. One run reports up to 1,000 invalid rows, each with all of its errors. A broken quote still ends the run.

| Question | Rejected | Chosen |
|---|---|---|
| Cluster file | A YAML mapping for each feeder would exceed the parser's limit of 500,000 indicator characters. A second file could be lost or outdated | The key `feeders` holds one CSV text, with semicolons and site IDs. Hyphens in names still count towards that limit |
| Fieldbus address | The row's index: sorting the spreadsheet would move a command to another breaker | A stored `point`. A known feeder keeps its own, and a new one gets the next above all in force |
| Stored form | Compression, because the hash would depend on the compressor's version. Records are compressed on the wire anyway | 7 bytes in base64 in `Policy.Feeders`, and the names in the attachment |
| Exempt feeders | Omitting them would hide an exemption from the diff, and free its point | They are stored, and have no rank |

100,000 feeders with names of 16 characters at 10,000 sites give a cluster file of 4.1 MB and a record of 3.2 MB; the limits are 8 and 4 MiB. Reading the CSV takes 0.49 s, the cluster file 0.57 s, and a diff 0.17 s.
These and the timings below are single runs of `-bench Largest` on a busy AMD EPYC host.

## The rules in a closed loop

The tests simulate slots, without the engine or a network: 1,000 sites with 1 to 16 generated feeders of 2 to 12 MW. Loads deviate by 15% for each site and 20% for each feeder, meters by 2%, and breakers take 250 to 750 ms.
Loads do not drift, the load factor is never stale, and no message to a witness is lost. CI runs 3 seeds. The table has 1,000 (`go test ./internal/protocol/setpoint/allocation -run Rise -v -seeds 1000`).

Cells give the settled error in MW, from the minimum to the 99th percentile. The last column is the 99th percentile of the time from the application to the last breaker operation, for the slowest order.

| Order, MW | 25 | 100 | 500 | 5,000 | Seconds |
|---|---|---|---|---|---|
| No faults | −0.1 to 14 | −0.3 to 16 | −0.9 to 25 | −5.5 to 68 | 1.25 |
| 10% down before | −0.1 to 13 | −0.6 to 17 | −2.3 to 25 | −5.7 to 65 | 1.25 |
| Load at 60% | −0.2 to 8 | −0.4 to 11 | −1.1 to 20 | −3.6 to 55 | 1.25 |
| Load at 130% | −0.2 to 16 | 0 to 20 | 2 to 36 | 39 to 138 | 1 |
| 25% export | −0.2 to 19 | −0.7 to 34 | −0.6 to 74 | −6.2 to 248 | 1.5 |
| 10% crash during the rise | −0.2 to 17 | −0.6 to 23 | −0.9 to 47 | 39 to 215 | 3.25 |
| 2% failed breakers | −0.1 to 14 | −0.3 to 15 | −1.2 to 20 | −5.3 to 16 | 4 |
| The last three, at 60% | −0.1 to 14 | −0.5 to 24 | 0 to 39 | 41 to 212 | 5.75 |

The last row is close to its target of 6 s; the first 200 seeds alone give exactly 6 s. In 200 seeds, falls dipped at most 1.6 MW below the output, and 99% settled within 5.25 s.
In 8 seeds of two periods, rotation kept outages within 1.06 periods, and the shed load from 0 to 171 MW above an order of 5,000 MW.

What each rule gains at 5,000 MW, found by removing only that rule (3 seeds):

| Without | Case | Excess, MW |
|---|---|---|
| The load factor | Load at 130% | 1,505 to 1,545 |
| The witnesses' off load | 10% crash after shedding | 444 to 508 |
| Deferral on return | 10% return | 492 to 610 |
| Adoption of open breakers | 10% restart after shedding | 454 to 507 |
| The need for a complete certificate | 10% crash after shedding | 112 to 196 |

For 100,000 feeders, `Decide` takes 1.4 µs at a rise and 0.1 µs otherwise, and a site 0.15 µs a slot, without allocations. The merit order takes 30 ms, so build it outside the event loop. Excluding 1,000 sites takes 1.1 ms for each roster.

### Changes from the first design

- **One feeder may cross the window's limit.** With a strict limit, a feeder of 300 MW at the window's edge made an order of 50 MW shed nothing.
- **There is a third command, none.** A restarted controller has no memory, and a default of `close` would restore load in an event. It adopts open breakers, and opens those of the window that report nothing.
  That can shed too much, if its first slot precedes its first readings.
- **An inhibit withdraws commands, and moves no breaker.** Closing on an inhibit would energize a feeder at the moment when a crew asks for no operations.
- **`close` only ends an `open`.** Equipment must not close a breaker that protection or an operator has opened.
- **A reading is stale after 30 s,** which is a guess. A confirmed opening outlasts that, or a silent gateway would shed its load twice.
- **A breaker without position feedback counts as stranded, not off.** A fleet without any sheds twice the output plus 100 MW.

## Interfaces

They are tested against `backend.FeederBackend`, with the real `allocation.Site` behind it. P is the feeder's point.

| | HTTP | Modbus | IEC 104 |
|---|---|---|---|
| Command | `GET /v1/feeders` | Input 1000+P | Double point 3000+P |
| Measured kW | `PUT /v1/feeders/{name}`, role `propose` | Holding 1000+3P, two registers | Setpoint command 6000+P |
| Breaker position | The same | Holding 1002+3P, in the same write | Double command 7000+P |
| Inhibit of a feeder | `PUT`, `DELETE /v1/feeders/{name}/inhibit`, role `admin` | Holding 2000+P | Single command 5000+P after a select; state at 4000+P |
| Inhibit of the site | `PUT`, `DELETE /v1/inhibit` | Holding 1999 | 5999; state at 4999 |

On a fieldbus, any allowed master may send readings, and only an operator may inhibit. HTTP drops the write of a client that has disconnected, but does not order writes across connections as the fieldbuses do.

## What remains

1. **Value:** append `allocation.AppendState` to the output state, and call `allocation.Decide` after `shedding.Decide`, with the output that equipment sees.
2. **Acknowledgements:** carry `Site.PlanSlot`'s report, and sum it with `Report.AddReport`. Refresh the available load only every 16 s.
3. **Witnesses:** choose three in other zones, send them changed reports, and let the first listed one add `Report.ConvertToAbsent`. Only the tests model their choice and replication.
4. **Site:** call `ApplySlot` while listed, and `MarkAbsent` otherwise. Keep readings and inhibits across an epoch.
5. **Node:** implement `GetFeederBackend` as `backendtest.Feeders` does, with inhibits stored and audited. Publish an event when a command changes: IEC 104 otherwise notices a correction up to a slot late.
6. **Settings:** a policy key for `Input.RotationPeriod`; a flag for Modbus's `Options.Operators`; `max_setpoint_kw` from the feeders by default; and a rule for `sheddable_kw` beside feeders.
7. **Epochs:** a change of the feeders starts only with an empty window.
8. **Views:** take the fleet's totals from the certificate, raise alarms at the window's limit and a clamped load factor, and record each feeder's commands. There is no test order yet.
9. Delete `config.CheckSupported`, `unsupportedFeedersUsage`, their two tests and the note in `client/feeders.go`, and write the user docs.
