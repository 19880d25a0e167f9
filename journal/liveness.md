# What "live" means

Suspects were later replaced by timeouts; see `timeout-certificate.md`.

## Problem

A mark says that every live controller holds a level. A paused controller looks crashed, must not be counted out within 300 ms,
and must not act on stale state. Each slot in which marks wait for a dead controller is a slot in which nobody acts.

## Options

| Option | Late slots per crash | Verdict |
|---|---|---|
| Count a controller out at a deadline within the slot | 0 | "Live" would mean "has the knowledge". Rejected |
| Remove after two silent slots; the certificate covers two rosters | 3 | Safe, slow |
| The same, but drop it when its last lease ends | 2 | Kept for doubtful cases, as *suspect* |
| Unlist after one silent wave, but let the marks wait 300 ms | 1 | **Chosen** |

The first three figures are reasoned, not measured; `latency.md` has the measured gain of the last over the third.

The chosen rule separates two things. Unlisting only stops the lease from being renewed, so it can be hasty: a paused controller is
fenced for about half a second, which it would be anyway. Counting out is what must wait, and it waits until the next wave closes,
188 ms into the next slot. By then the last lease has ended (150 ms, plus 78 ms of clock error). The certificate leaves before that, and each
controller holds it until it matures, so the clock error costs no slot.

One late slot per crash is the floor. A controller that dies just before it would acknowledge, at about 100 ms, cannot be counted out
before 400 ms, which is after the slot's end. A 300 ms pause costs about one slot for the same reason. The storm has 2.25 such faults
in 8 slots, so at most about 72% of its slots can be applied on time. We measure 72%.

## When is a silence old enough?

We first assumed that anyone missing in a wave had been silent since about 105 ms. Not so for the child of a paused relay: it
acknowledges into the void, is polled at 140 to 160 ms, and if its own pause begins then, it returns after the next close. On paper
that counts out a paused controller in about one of three runs of `pauses.yaml`. So a controller is unlisted at once only if its own parent
reported it missing after a retry, and the wave ran on time. Anyone else becomes suspect, and costs two slots.

## No incarnations, no join protocol

A restarted controller must not become live under a certificate that holds its earlier acknowledgement. Random incarnations in the roster
would do that, for 4 bytes per change and an admission protocol. Instead, no lease starts until those certificates have expired: two
slots. It relies on the clock, as every lease does anyway. Parents send the decision to unlisted children too, so a controller that
returns just acknowledges, and the next draft lists it.

The lease needs decisions j and j-1, and not "j and two of the three before". With the looser rule, a controller that is listed,
unlisted and listed again holds a lease under a certificate that excludes it. Spin confirms the stricter rule.

## What we got wrong

- **Returning controllers held up marks.** An acknowledgement takes the lowest level, and a restarted controller has none. Depth 1 reached
  1,736 ms at p99.9 in the storm. Fetching the recent slots first cut that to 736 ms, but with two restarts per slot the audit still saw depth 2 take
  14 s. A returning controller now only asks to be listed in its first wave, and states no level.
- **A controller with a wrong clock** acknowledged but never marked, which stopped depth 2 for everyone. It now marks by the committee's time.
  If it has no usable time at all, it stays silent and is unlisted.
