# N274: bursts of loss make marks late while values are long

- **Found by** the campaign, seeds 6001309 and 5019651. All runs here are simulated.
- **Symptom:** hundreds of sites write under a `confirmation_count` of 6 or 8, on links with outages of 100 ms. Outputs are invalid for 1 to 5% of the time, a slot at a time, or one site is disarmed for under 100 ms.
  Without its faults, 6001309 fails on 2 of 4 seeds, and a version with 200 sites on 3 of 4.
- **Cause:** the schedule allows for such an outage with typical values, and so has an action delay of one slot. With values of about 100 bytes, the verdict arrives 175 ms into the slot, and an outage on any link can push it past the boundary.
  In 5019651, a long decision is due at 122 ms and the lease ends at 200 ms; one outage of that site's link covers both.
- **Attempt:** three lapses add a slot here too, as they do [where the action delay is longer](s20-outputs-invalid-after-the-faults.md#schedules-without-a-margin). None of the 4 seeds with 200 sites then failed.
  But a tolerated pause is such a lapse too. With one pause in 5 s on the reference link, the share of applied slots that the report gives fell from 58% to 31%, because the action delay stayed at 2. It was not kept.
- **Scope:** with a declared and real loss of 0.4% instead of 0.2%, changes act after 500 ms, and 6 of 6 short runs were valid throughout.
- **Fix:** [deltas and rounded bounds](../state-deltas.md) keep the values short. With 200 sites and 6 seeds, outputs were valid for 95 to 99% of the time before, and for 99 to 100% after.
- **Left:** with the seeds 4 and 10 of 10, one site is still disarmed, for 11 and 5 ms.

## The remaining cause

In the seeds 2 and 9, a decision of 135 to 187 bytes is due at a leaf about 90 ms into the slot, and its lease ends at 189 ms.
An outage of 100 ms that starts just before the decision covers that whole interval. Every pull and poll in it is lost, so faster repair cannot help.
The schedule lets a lease outlast such an outage only from a declared loss of 0.3%, and this link has 0.2%.
A fix needs an earlier decision, a later end of the lease, or an action delay of 2 on such links.

## The second fix

The action delay now lets a lease outlast that outage on every link that declares more loss than the reference link. It counts from a long decision,
whose coordinators have waited for a lost offer.

| The lease allows for | 5019651: fences in 90 slots, without its later faults | Cost |
|---|--:|---|
| A long value | 2 | |
| Also the whole collection limit | 0 | With 0.2% loss and 20 ms, the action time rises from 320-422 ms to 501 ms at every size |
| **Also one offer timeout** | 0 | See below |

Of 48 schedules with 20 to 1,000 sites, 256 or 1,000 kbit/s, 0 to 20 ms and a `confirmation_count` of 1 or 8, the action delay rises in none at 0.1% loss,
in 18 at 0.2%, and in 2 at 1%. Their action time rises by 60 ms on average, and by at most 110 ms. A lease in milliseconds would avoid most of that.

A link that declares at most 0.1% still gets no such lease, because that would double the action delay of the reference link.

## Narrow leaves

6001309 still disarmed a site on 64 kbit/s for up to 41 ms, in 3 of 4 seeds, and no burst was involved. Its decisions had 200 to 300 bytes, and one waited 75 ms behind two polls and six answers to its own pulls.

| Change | Failed seeds of 4 |
|---|--:|
| A narrow link asks one peer after its first pull | 2 of 3 |
| Also a longer action delay while half of the decisions are late, whatever the disks (not kept) | 3 |
| **The first, and a lease that allows for four long datagrams on a narrow link** | 0 |

That cluster now acts after 251 ms instead of 223. `tiered` keeps its 229 ms.
