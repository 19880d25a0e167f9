# Model-checking the rules of requests

This describes replica groups. [The specification of the output](output-specification.md) has replaced it.

Three Spin models replace `holds.pml`. They were written from the code, not from the design, together with a
model-labelled review of `internal/protocol/{requests,shedding}`. spec/README.md has sizes and variants.

## Why three models

| Model | Assumes | Why it is separate |
|---|---|---|
| `requests.pml` | One reliable copy per site | Certificates in flight multiply the states |
| `records.pml` | Nothing about the floor | It needs 3 or 4 members and old disks, but no certificates |
| `commands.pml` | Nothing about effects | It alone needs absolute slots |

In `requests.pml` the number of a write stands for its first slot, and certificates are indexed by age, so a search covers any
number of slots. The first sizes had 2 loads, 2 certificates in flight, a rival and overdue offers together, and had not ended after
15 s and 500,000 states. So each of those is an option, and each size enables a few.

Progress is a safety check. From every state the model runs 2L+1 slots without loss in one step, asserts the fall, and returns to
the initial state. That adds no states, needs no fairness, and also checks the design's bound of 2L+1.

## Defects

These five were found by reading the code while planning the model, and each was first shown by a failing test in
`internal/protocol/stage/requests/counterexamples_test.go`. Spin then refuted each old rule.

| Defect | Output in the test, kW | Fix | Macro |
|---|---|---|---|
| Any recent certificate dropped the named requests, even one older than the slot that named them. The replicas miss that slot, and the site dies | 80,000 to 0 | A request stays named until a certificate shows that its listed replicas have acknowledged it | `BROKEN_NAME_DROPPED_BY_ANY_CERTIFICATE` |
| A request counted as replicated if no replica was listed. The site dies, and a replica returns | 80,000 to 0 | At least one replica must be listed | `UNLISTED_REPLICA` |
| A waived site returns unlisted, has a request decided, and dies again | 80,000 to 0 | A confirming request ends the waiver | `BROKEN_WAIVER_OUTLASTS_REQUEST` |
| A decision named a request at the confirmed value, which replaced a higher copy. The campaign had found this one first | 80,000 to 30,000 | It names the request's own value | `BROKEN_NAMED_AT_CONFIRMED_VALUE` |
| A coordinator that lacks two certificates raises the floor with the one before them | 80,000, 0, 80,000 | A census raises the floor only above every floor since its anchor | `BROKEN_RISE_FROM_SUPERSEDED_CENSUS` |

The first guess for the fourth was to name the minimum of the request and the floor. It was dropped on paper: once the floor rises
again, the copy is too low. The first fix for the fifth let a census raise the floor after its due slot only if it could also lower it.
But the state's encoding discards all censuses whenever the setpoint confirms the floor, 0 included, so a late census never raised it.
The model lacked that rule of the encoding and has it now. It has no property that would have shown the missed rise; a Go test does.

Cost, simulated with 1,000 controllers and one seed: the summaries of step, rise and outage are identical with and without the
first version of the four fixes other than the named value. In reroute, p99 of the decision goes from 138.7 to 140.4 ms, and a slot from 204.8 to 204.9 kB.

Four more followed. The first three are gaps in the rule that a member which is alone verifies no copy. Each took the output from 80,000 kW to 0.

| Defect | Found by | Fix | Macro |
|---|---|---|---|
| A replica kept an answer from before its absence if its comparison was still open | Spin | Every return needs new answers | `BROKEN_ANSWER_FROM_BEFORE_RETURN` |
| A site with an old disk and no listed replica published a version, which ended the replicas' newer request | Modelling, then Spin | No version before a replica's answer | `BROKEN_PUBLISHED_WITHOUT_ANSWER` |
| That site counted as verified once two replicas were listed, although they state nothing about a listed site | The test of the previous row | Only a replica relies on two other members | `BROKEN_SITE_RELIES_ON_REPLICAS` |
| After a restart, a release with the slot of an order from before was reported as done, and was never applied | The property test, once the fixes had shifted its random draws | Such a command waits until the process has seen a decision of its first slot or later | `BROKEN_AMBIGUOUS_RECEIPT` |

The property test demanded that the lower bound sets the output in 5% of its slots. Over 5,000 seeds the share is 5.14% before these four fixes and
4.98% after. It now runs 1,250 seeds instead of 1,000, and demands the same 15,000 slots.

## Mistakes in the models

- `records.pml` first let every acknowledging replica state its copy, and `commands.pml` had no restart. So they missed the last two defects.
- The peak is reset by a census and by the encoding. Spin finds no violation without the census's reset of a floor that stays, so `BROKEN_PEAK_NEVER_RESET` removes both.
- The progress check first let a waived group stay absent although a certificate in flight ended its waiver. The code is right to wait then.
- `BROKEN_FAILURE_BEFORE_LAST_OFFER` passed twice. That rule matters only if a refusal can end, as a block does, and the origin's
  cut-off is also ahead of its decisions. The model now has both.

## Not covered

- A decision names at most k requests, or 2k below a higher floor. One that is displaced before any replica has it is lost if its site dies.
- Two members that both lack a request verify each other if one has an old disk. The other cases were [closed later](falls.md).
- A replica acknowledges an adopted request before it has synced it. `records.pml` counts a crash in between as an old disk.
- Several sources per site, expiry, suppressed offers, a changing action delay, a release that verifies a sole copy, and the forgetting of an unblock.
- The models are not composed mechanically.
