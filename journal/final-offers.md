# Final offers, and priority for offers

All figures are simulated. k is the confirmation count and L the action delay.

## Problem

Eleven of about 29,000 campaign runs shed too little in a slot without loss, the storm at 128 kbit/s missed its highest proposal in a third of the slots, and `emergency/rise`
took 500 ms on real hosts. Coordinators proposed once every head had offered anything, and each deadline was a guess at a queue. Traces showed six causes.

| Cause | Remedy |
|---|---|
| A child's offer is still in the ingress of its relay or head | Final offers wait for an idle ingress, and provisional ones announce them |
| A relay drops all raises after its fourth offer | Doubling intervals instead of a limit |
| The previous slot's heads collect, and with L > 1 are busy with that slot | The heads of slot s-L collect in a large cluster |
| An offer is behind a broadcast in its sender's egress, which no receiver can see | The pacer |
| Shared hosts wake late, so offers arrive with gaps | A head waits 120 µs per sender after each offer |
| A late roster adds a coordinator, or shortens the coordinators' deadline but not the heads' | Heads repeat their offer; coordinators use the timing at the cut-off |

## The coordinators' rule

A coordinator waits until the last outstanding final offer is due. A running head sends some offer by `Collect - Hop - SkewAllowance`, so a silent one is due at `Collect`, or `OfferTimeout` after the
last arrival. An announced one is due at `CollectLimit`: the time if every site offers on two paths, or the last from which round 1 fits its window, whichever is later.
With nothing outstanding, three minimum waits remain: for drafts, until `Collect` before the first refusal after a setpoint (`CollectLimit` after a standing one, since a starved host refused a slot with four standing requests), and 8 ms after a raise.

## What each step gained

The steps are cumulative, with one run each. "Focused" is 500 runs of 70 slots without faults or loss: up to 70 controllers on declared links, biased to narrow ones, to a high k and to many proposers.

| Step | Focused runs that shed too little | Highest wins at 128 kbit/s | `narrow` p50, ms | `rise` with `host_delay_ms: 15`, ms |
|---|--:|--:|--:|--:|
| Before | 20 | 56% | 248 | 751 |
| Final offers | | 68% | 303 | |
| Heads of s-L, one coordinator rule | 6 | 90% | 260 | 501 |
| Wait per sender, empty provisional offers | 5 | | | 251 |
| Pacer | 0 | 97% | 258 | |
| Idle time by the value's size, backups counted, raises not behind other traffic | 0 of 2,500; before, 1 in 1,200 | 100% of 300 slots on a new seed | 253 | |

The storm keeps its p99 of 106 ms. The price is up to 10 ms in a slot in which most, but not all, sites offer. In `reroute` that is 5 ms, which makes the certificate miss its verdict: 502 ms to shed instead of 250.

A scratch check required every standing request to show in an output within L+3 slots, with lifetimes of 2 or 3 slots, pauses and sudden delays. It held in 300 runs, and within the next slot in all 150 tried.
Limited to the request's own slot it failed 9 of 60, so late offers and the census were left as they are. A one-slot proposal that misses its slot is still lost, by promise 2.

## Failures and wrong guesses

- Waiting alone is unstable where slots overlap. A later decision occupies the relays at the next cut-off, so the heads wait longer still.
- An allowance of two datagrams for each narrow leaf's egress raised L of `tiered` to 2. The pacer needs none.
- The pacer split the bursts by which a site measures its rate, so a recovered link stayed slow. Copies are exempt.
- Waiting a whole `OfferTimeout` after a raise made gathered slots on 100 ms links fall behind by 30 ms each.
- A head that extended its wait by its own host's lateness added 900 pulls and repairs per slot, and made one slot late.
- The first model of host delay held datagrams after their timestamp, which is a slower link and not a late host. Now the process wakes late.
- Later proposals exposed two older faults: a head took its own early vote for the last one and reproposed, and a timeout from three slots earlier unlisted a subtree that had returned.
- A duplicate was dropped before it counted as traffic, so a head took its busy ingress for idle: one run in 27,000 shed too little.
- An offer was complete without the unlisted children. One that had just returned from maintenance had the highest proposal, and came 1 ms after the others.
- With the pacer, deferring verdicts behind offers changes nothing at 256 and 448 kbit/s. It stays for its 18 ms at 128 kbit/s.

## The rules in detail

A site without a proposal sends nothing, so silence can also be an offer in a queue. The heads of the previous slot collect; in a large cluster those of slot s-L, whose links are free again.

| Who | Rule |
|---|---|
| Relay or head | Sends its **final** offer once every listed site below it has offered. Otherwise, once its deadline has passed, its ingress is idle, and no child has announced more. If that is later than the receiver expects, an empty **provisional** offer announces it. Higher offers that arrive later follow at doubling intervals |
| Head | Also allows for clock offsets, and for up to 30 ms of host delay in proportion to the offers that it has received |
| Coordinator of round 1 | Waits for each head's final offer: for an announced one as long as the round can still end in its window, and for a silent head until 41 ms and 8 ms after the last other offer |
| Any sender | Holds back datagrams that would be in its link's queue ahead of an offer |
