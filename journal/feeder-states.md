# A feeder's eight states

## The problem

Feeders and inhibits caused 86 of 238 bugs, and 29 of the 54 fixes that did harm. `siteFeeder` had 36 fields, 15 of them booleans.
Most existed for one reason: a report names no command, and a site could send `close` and `open` faster than a breaker follows them.
It then had to guess which command a position answered. N706, N766, N856, N934, N1161, N1203, N1232 and N1240 each added a rule to that guess,
and N1230 and N1142 were what the rules got wrong.

## Options

| Option | Result |
|---|---|
| Further rules | Each fix had caused the next bug |
| Gateways echo the command's number | Exact, but changes every gateway. Not built |
| **One command at a time** | Chosen. A position during `opening` or `closing` can then mean only one thing |

The cost is latency in rare cases. A deselected breaker that is opening closes up to a breaker timeout later. A dip to 0 kW now always closes the
breakers and opens them again, even if no gateway would have polled during the dip.

## What the plain table lacked

The design had eight rows. Building it against the existing fault scripts changed these:

| Planned | Built | Why |
|---|---|---|
| Unread at the timeout: `skipped` | `unconfirmed`, and `skipped` once others cover the order or the gateway is silent for 10 s | By reading: gateways that poll less often than the timeout would miss most commands, and the window would run through the priorities |
| `skipped` has the command `none` | It keeps its `close` | Built first as planned. Over IEC 104, `none` is an intermediate position, which every exporting feeder would then show in each order, for no gain |
| An open breaker is `stranded` and counts so | It counts only if shedding can have opened it | Otherwise each trip and each normally open feeder raises the critical alarm for stranded load. So a feeder has an `opener` beside its state |
| A feeder that has missed its order's end is `stranded` | And `off` once it is selected and reports open, if no client has read a `close` | It was shed twice for the whole order: 60 MW for 50 (G2). Now 50 MW, after the usual 16 s for a surplus. A breaker that was told to close, or is inhibited, still does not count |
| `stranded` ends only with a closed report | It can also be opened if its last position is closed, or its gateway only reads | A breaker that has failed to open has no change to report, and equipment without reports would be shed once and never again |
| The pre-trip load holds for 3 s after a closing | Only against readings below a quarter of it | A load that has really changed, or has become an export, would count wrongly for the whole next outage |
| `unverified` reports closed: `unconfirmed` | `skipped`, if it has no command | A restarted site would reopen a breaker that a crew has closed |

## The order's start slot

An [earlier fix](bugs/br4-useless-feeder-counts-as-shed.md) had rejected an event number in the decided state for its bytes. A site instead learned of a
missed release from its witnesses or from catch-up, and withheld its report meanwhile. That left BR4 open, and stopped the fleet's corrections for up to 2.75 s.
The start slot shares a varint with the window's offset, so earlier states parse with a start slot of 0. It adds 5 to 7 bytes to the state during an order (derived),
and none to the first rise or to quiet slots. A site compares it with the stored one at its first decision.

## Contradictions

A breaker that reports open while its meter shows the load (G3) counts as closed after 10 s. The meter's documented lag is 3 s, but a Modbus gateway can repeat a cached
load for a whole report period. A missed fault costs one feeder for 10 s more. A false one hits every feeder with such a gateway, and doubles the shedding.

## Outdated commands

An unread `open` stayed for 10 s at a site without decisions (N1045). After a pause of 7 s it opened a breaker whose order had ended (G6).
It is now withdrawn after 1.25 s without an applied slot, which is one slot more than the longest stride. A breaker that is still within its timeout returns
to `closed` instead of `skipped`, so a stall of the whole cluster does not change who is shed.

## Sites that move no breaker

Spokes behind a firewall could not reach their witnesses, and so gave no command. A test order still reported that all had answered, and the fleet view showed their load (G1).
On 25 real processes, f25f110d passed the test with 40 MW available, and then opened 10 MW. The test now fails, counts 15 sites, and shows 10 MW.

A query to each site would take over a minute at 2,500 sites, and fails behind the same firewall. A condition in the roster would name every site, but 2,300 of them do not fit.
So a survey sums a count and the eight lowest IDs, which costs nothing while all is well, and the slot of a test order is a survey.

A site without a gateway counts too, although the manual had said that a test order does not test equipment. The operator's question is whether load would be shed.

A site that entered maintenance within 2.5 s of a change left a false shortfall of its share (G12). That was no state of a feeder: peers cannot tell which of its last slots the site has applied.
Stating that slot would need a field in the roster. The command instead waits until the output has been constant for that long, or for at most as long.

## Displays and retries

One `gridpact feeders` at a site whose gateway was down counted as the delivery of a `close`. The feeder stayed stranded in the next order, and its replacement off too.

| Option | Result |
|---|---|
| Only clients that report count as readers | Rejected by reading: equipment that only reads, or whose reports another client sends, would have no gateway and shed nothing |
| The CLI marks its reads with a header | Built. Earlier releases refuse unknown query parameters. It does not cover other displays |
| Once a client has read and reported, a `close` counts only for clients that report | Built too. A wrong guess shows a stuck breaker as shed in the next order, but withdraws no `open` |

An unmarked display still hides a failed gateway and delivers an `open`. It also delivers a `close` if the gateway has been down since the controller's start, or shares its host, interface and token.

A breaker that failed to open and was then inhibited had used its turn, like one that a crew has closed, and was not retried in that order.
It now regains the turn at a closed report, unless it has reported open since its command. An opening and a local closing that both go unreported look the same.

## Evidence

- transition_test.go drives the real `Site` for 600 seeded histories of 155 s against a true breaker, with link failures, restarts, absences, inhibits, trips,
  crews, and meters with lag and offset. Nine weakened transition functions must each fail. It covers one feeder, and no lost disk.
- It found one bug in the first version: a restarted site took the lag of a meter with an offset for the load.
- A tenth variant, in which a late read does not delay the closing, passed all 600 histories. The rule stays because the design's exhaustive model needs it, and
  `TestFirstReadRestartsTheTimeoutOfAnOpening` pins the timeout.
- The simulator's feeder campaign found two bugs in 400 runs. A slot that was applied without having been planned closed a feeder inside its window. And a site that
  restarted with an old disk at 0 kW counted its open breakers in no sum, which the earlier code did too (by reading).
- The first run of about 140 fault scripts on real processes failed three. One was a bug: a withdrawn command hid a feeder whose record was lost. Two assumed that a command can be interrupted.
  The second run showed that the fix for the meter's lag dropped a first measurement far below the estimate. The lag is now judged only against a measured load.
- The campaign with faulty meters found two more in 400 runs. Both took a meter's offset of 3 to 6% for a load, when it arrived before the open position.
  The first fix ignored such a load everywhere, which left a lightly loaded feeder without a position stranded (1 of 600 runs). In another run, a command that was sent and withdrawn was never retried.
  A third took a meter that still lagged behind the opening for a closed breaker, when the gateway withdrew the position during the closing.
  Four of these five are in the interpretation of readings, and none is in the transition function.
- scenarios/feeders/calm.yaml, 1,000 simulated sites and 120 slots: changes act after 198 ms and settle within 750 ms, before and after. A slot has 151.2 kB instead of 151.0.
  The later build has other changes too.

## Limits

- A site that has missed a closing cannot tell a lagging meter with an offset above 2% from a light load.
- A trip between the command and the breaker's opening counts as shed. The load is off in both cases.
