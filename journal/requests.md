# Requests: replicated records and a census

## Problem

At b1f4541 the voted value held a table of the winners' holds. With 950 of 1,000 sites asking, the table filled, votes of 245 bytes no longer fitted a round,
and 67 to 79 of 80 slots were refused. A request that never won left no hold, so silence could restore load. Figures here are simulated unless they say otherwise.

## Final rules

Rules 3, 6 and 8 and the condition of a fall were [replaced later](falls.md).

k is the confirmation count and L the action delay. A request is (site, source, kW, first, last). It is *active* within its lifetime, in the process that accepted it.
It is *ended* if first is at most the slot of the last release or of its site's unblock, or if its site is blocked.

**Records** (`shedding/record.go`, `requests/{registry,replicas,exchange}.go`)

1. A record is (version, requests). Merge takes the higher version, and adds each request of the other whose first slot is above that version. Per source, the later first slot wins.
2. At a cut-off a site that has compared its record with a replica's publishes, with that slot as the version, if its requests have changed, and once after each start. Until then it only merges its writes in.
3. A copy is verified once every other listed member has sent its own copy to this process, and at least one member has, unless there was a release.
   A replica that is listed again needs a new answer, or two other listed members.
4. The site sends until each listed replica confirms the synced checksum. Replicas send to each other only while the site is unlisted, or to correct an older copy.
5. Members merge the requests that a decided value names, before they acknowledge it.

**Census of anchor a** (`shedding/statement.go`, `requests/census.go`)

6. Any controller states its active standing requests. A listed one also states min(floor, recorded) for itself and for each unlisted site that it replicates, and
   whether one of these copies is unverified. In an odd slot within 2L+2 of a roster's draft, it does so for all its sites.
7. Ended requests, and those that rank below a's standing setpoint, are left out. The statement is frozen per anchor.
8. A site is *unstated* if it is unlisted or excluded, unless its replicas had to speak and one of them is listed and not excluded. Receivers compute this from the certificate.

**Decide(slot)** (`shedding/{decide,evidence,command}.go`), with the newest certificate whose anchor is due, for three slots from its due slot:

    apply the oldest command that is unexpired and newer than the last applied one
      release: floor = peak = retained = order = 0; censusFrom = releasedThrough = slot; waived = unstated
      order:   retained = 0          block: peak = 0; censusFrom = slot
    if k sites offer: retained = setpoint
    waived = waived and unstated
    if anchor >= censusFrom, nothing is unverified, and every unstated site is blocked or waived:
        floor = min(floor, max(census, peak)); peak = 0; censusFrom = slot
    if the slot is refused and the census has a standing request, 0 included: retained = 0
    for the census above every floor since its anchor, the previous slot's late offers, and a standing setpoint:
        if its k-th value > floor: floor = that; peak = 0; censusFrom = slot
    peak = max(peak, standing setpoint); if that setpoint equals the floor: peak = 0; censusFrom = slot + 1
    name the confirming requests that are not replicated, until their listed replicas have acknowledged; their sites are not waived
    demand = max(floor, retained, order)

The floor remembers the k that confirmed it, so a raised `confirmation_count` ends no hold.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Groups | Cliques of four. A controller has 3 peers, so one datagram carries a record and a confirmation, and a start needs 3 queries | Independent groups: 12 peers, so 3 s of verification at one datagram per slot, and a storm restarts a controller every 2 s. Offsets of n/4: a fault of every fifth ID takes whole groups |
| Who speaks | The site, and replicas only when needed | Always all four: each fall would wait for the replication of 950 records |
| When to state | Whatever is not below the setpoint | A census on request, which needs a second mode for rises and for the status |
| Names in the value | Only unreplicated requests: 1 byte of state once they stand | Always all k: 12 to 30 bytes at k = 3 in about 1,500 datagrams per slot |
| Holds in the status | From the census, repeated every 8 slots | From the value, for the same reason. The price is that lower holds are not listed |
| Spares | A sample by ID range, with a bit mask in the offer that shows whether enough of them ask | A blind sample: with 25 of 1,000 sites asking, 46% of the samples of 32 are empty. The next ranks: longer offers in the critical slot, and equal values put them all into one zone |
| Late offers | The heads pass them on, and they raise only the floor | As the next setpoint, which breaks promise 2. An earlier cut-off. Mixing them with the next slot's offers, which confirms requests that were never active together |
| Upgrade | The highest 8 holds are named, and so adopted; the rest become an order | All as an order: a master's 0 would restore nothing. All named: the long votes again |

## What each part gains

`step`, `rise`, `reroute`, `outage` and `restore` shed in 250 ms. Only the 8 slots of the outage are refused, and the output is 0 two slots after the last 0. With one part switched off, on one seed:

| Off | Run | With it | Without |
|---|---|---|---|
| Suppression | `step`, median datagrams and decision | 2,362, 103 ms | 4,268, 112 ms |
| Late offers | 100 controllers; the only site that asks moves to a 100 ms link in that slot | Shed in 797 ms | 2,500 ms |
| The heads' cap | `step`, `reroute` | None refused | None refused, since the coordinators wait and the tree is flatter. It remains a bound on the heads' lateness |

The slot-level property test catches 8 of 9 mutations within 600 seeds: a trusted disk, no check for unstated sites, a census from before a rise, no peak, a recorded request that
raises, no adoption, a forgotten unblock, and unordered commands. The ninth, no exchange between replicas, has a test of its own.

Seven real processes of b1f4541 with two holds, an order and a block were upgraded while the higher holder stayed down. All four were kept, and each source then ended its hold.

## Late offers without a fault

Traces of slots that missed their highest proposal without any loss showed three causes.

1. A head's only offer arrives after the coordinators' deadline, because its clock is behind or the previous slot's verdicts occupy its egress.
2. With k > 1 most arrivals raise a head's offer. On 128 kbit/s each raise takes 25 ms of its egress, so the last one queues behind those that it supersedes.
3. A child's offer queues past its head's deadline. The coordinators propose once every head has offered, and the raise is too late. [Final offers](final-offers.md) solve this one, and replace the rules below.

The table counts violations of promise 2 in simulations without loss or faults, over seeds 1 to 3. Skewed: 168 controllers that all propose, 512 kbit/s, `clock_offset_ms` 4, 300 slots per seed.
Rising: 29 controllers, 128 kbit/s, k = 4, all rising for 15 of every 48 slots, 3,000 slots. Sparse: 25 proposals per slot among 40 controllers, 128 kbit/s, 3,600 slots.

| Option | Skewed | Rising | Sparse | Cost |
|---|---|---|---|---|
| Before | 9 | 443 | 4 | |
| A: the coordinators add a hop to their deadline for a silent head | 0 (2 seeds) | 341 | 4 (2 seeds) | A restarted head's late offer moved the proposal into round 2, which broke promise 3 |
| B: A, and a head coalesces raises until its last offer has left its egress | 0 (2 seeds) | 226 | 5 | As A |
| B, and an incomplete head waits until `Collect - Hop` where 150 ms is out of reach | 0 (1 seed) | 195 | 0 | Every sparse slot: p50 from 213 to 238 ms, `narrow` from 249 to 289 ms |
| Kept: B with the hop counted from `Collect`, which the acceptors allow for too | 0 | 213 | 2 | A hop while a head is dead: p99 of 80 slots of `zone-failure` from 107 to 115 ms |

`storm` keeps p50 97 ms and p99 106 ms over 100 slots, and `rise` still sheds in 250 ms. Waiting until `Collect - Hop` left the median time to shed unchanged,
but was not measured under faults. Waiting while offers arrive back to back fixed Sparse on one seed of two. Moving the heads' latest deadline by half a hop as well made Rising worse under B,
and raised p99 of `rise` from 123 to 129 ms.

## Failures and wrong guesses

- Replication first followed only the backoff, which stays low while late slots keep being decided. On 64 kbit/s it added a datagram per link and slot to queues that were 4 slots long.
- Any complete census restarted `censusFrom`, to clear the peak. With an even L, each census that was used then had an odd anchor, and so stale copies, and no fall came while
  the roster changed. A census with all copies now restarts it only if the floor falls.
- Verification was paced like replication: one peer per slot, and less under the backoff. With a restart in every slot some copy was always unverified, and 3 of 9 seeds did not
  restore within 5 s. With all peers asked at once, the fall is decided within 12 slots on all 9.
- The prototype's deadline for heads, the clock allowance alone, lost the highest proposal in fault-free slots of `calm`, and `rise` took 500 ms.
  Capping the old deadline one hop before the coordinators' fixed both, but `reroute` then refused 118 to 120 of 120 slots on 3 of 4 seeds.
  The coordinators now wait one more hop if they would refuse and a head is silent.
- Requests were first named at the confirmed value, to save 3 bytes each. A rewrite after a lapse has a later first slot, so it lowered the replicas' copy, and a crash in that slot
  restored load. The campaign found it.
- Earlier, higher names could displace new ones from the bounded list. The slot-level property test found it.
- An unverified site first kept its writes in memory only. Two restarts during an outage then brought a lowered hold back.
- Retries doubled up to 80 slots, and an unverified copy prevents falls for as long. The limit is 20.
- An output that is recovered without votes had no floor, so the census ended it because a hold was on record.
