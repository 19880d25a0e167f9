# Shedding whole feeders

The [protocol reference](../docs/protocol/feeders.md) has the present rules.

## Problem

A share is a number, and a site can only open breakers. With feeders of 8 MW, the shares of a small order round to far too much or too little. Nobody takes the share of a dead site,
a failed breaker is invisible, a hospital cannot be exempted, and the same customers stay off for a whole event.

The chosen design puts a **window** into each decision. It selects feeders from one fleet-wide **merit order**, so sites cannot disagree about them.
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

This section has the first version. [In the engine](#in-the-engine) has the later changes and figures.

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

On a fieldbus, any allowed master may send readings, and only an operator may inhibit. HTTP drops the write of a client that has disconnected, and orders inhibits across connections. It does not order readings, because a gateway repeats them within 10 s.

## In the engine

All figures are simulated, with 1,000 sites on the reference link unless stated.

### The time of a rise

Each byte of a rise's value costs about 0.4 ms, and the action time has a margin of a few milliseconds after a loss.

| The slot of a rise carries | Decision later by | Rises at 250 instead of 198 ms |
|---|---|---|
| Nothing: no feeder table | | 0 of 445 |
| The whole window, and reports in its acknowledgements | 2 to 7 ms | 2 of 18 |
| **Only the number of added feeders, and no reports** | About 1 ms from an output of 0, and up to 8 ms directly after another change | 8 of 445; 0 of those 18 |

The 445 rises are from 7 seeds whose output changes every third slot, so the delta often includes the previous change's corrections. The certifiers' median margin there is 17.5 instead of 21 ms.
The omitted reports delay the first correction by a slot. In `national`, the first version's 30 rises took a mean of 524 ms with and without feeders. Two seeds of `metro-core` gave 893 against 840 ms, and 949 against 1,015 ms.

No bytes at all would need every site to compute the rise from the roster. That was not built: a coordinator that lacks that roster would continue another window, and close breakers.

### Traffic

| Case | Bytes, compared with no table |
|---|---|
| Output 0, `quiet-cellular`, 256 slots | +0.4%: the surveys, and the witnesses' first exchanges |
| A constant 900 MW there | +5% |
| A change every 3 to 5 slots | +31 to 36%; +7 to 13% in `metro-core`. Slots await reports, and are not steady |

### Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Load factor | From each coordinator's newest survey: two that had missed different ones would disagree on every rise for 16 s | One decided byte |
| The window's age | A counter changes the value in each of 63 slots, so none is sent as unchanged | The slot of the change, modulo 63 |
| Exact sums | Sharing the set of the counts: a restarted site has no exact counts, but has a report | An own pass over the same statements. Overlapping ones give "unknown" |
| Incomplete sums | Bounds from partial sums: certifiers would differ, and so would coordinators | They are ignored. In the first version, 100% were complete on the reference link, 80% in `metro-core`, and 74% in `national` |
| A rise that ends in an outage | Staying suspended until trimming ends disarms the cluster for longer. Retracting by the listed nominal load ignored dead sites' open feeders, and opened 6 for 4 | The state keeps the load of its confirmed part |
| Witnesses | Distances of n/4, n/2 and 3n/4 form closed groups of four, with one position in their zones. A test that stopped the last site of each zone lost all of them | One distance is larger by 1 |
| A witness that has lost its copy | Peers push to returning members: a quick restart is never unlisted | It asks, and is unknown meanwhile |
| Closing after a return | A fixed 3 s: with breakers of 6 s, 10 of 11 ordered feeders were off | Also a certificate that covers the output |

Sending a confirmed opening within its slot, and not after the next decision, lowered the excess of 5,000 MW in `scenarios/feeders/combined.yaml` from a median of 228 MW (24 events) to 166 MW (6 events; at most 222).

### Wrong guesses, found by a model tester on real processes

- **A restart cannot infer its breakers from readings.** Counting every open one included those that an operator had opened, so a fall closed needed feeders. Waiting 3 s for readings doubled the shed load when all restarted.
  Sites now store what they have opened. The write follows the command, so a crash in between leaves a breaker uncounted until it closes.
- **Skipped feeders used up the window's limit.** With solar feeders in priority 1, an order shed nothing. Sites now report them. Retrying all of them at once could open the whole fleet after an inhibit, so each retry takes a part.
  Each slot passes over only the shortfall's worth of skipped feeders, so a small order behind a large exporting class takes many slots.
- **Rotation lost each step that fell due during the previous one.** A period of 30 s took 51 s. Steps are now at least 4 s apart.

### Targets

200 seeds of the slot model meet the targets for rises, except with 25% exporting feeders: an order of 25 MW has an excess of 20.2 MW at the 99th percentile (target 20), and one of 5,000 MW settles in 1.78 s (target 1.75).
