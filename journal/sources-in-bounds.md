# Bounds that name their sources (N501, N503, N505, N520)

## Problem

A site's [bound](site-bounds.md) was one value, one expiry and a residual. One cluster-wide set said which source names had been used.
Three wrong outputs followed from what that omits, and a fourth from when it is lowered.

| ID | What the state lacked |
|---|---|
| N503 | Which source a raise belongs to. A write before a restarted site's first decision became part of what it inherited for another source |
| N520 | The source of a hold that only a census had delivered |
| N505 | A second expiry |
| N501 | Any lowering while the cluster is disarmed: offers raised bounds, but only a certificate's census lowered them |

## Options

| Option | Result |
|---|---|
| Withhold raises until the site has seen its inherited bound | Not built. It fixes only N503. The load would be shed, but unprotected meanwhile, so a second failure would restore it |
| Record the slot of each raise, so that a site can tell what predates its start | Not built. It fixes only N503, and sites with equal values would no longer share a group |
| One value and expiry for each source | Not built. It keeps N505 for a source that replaces a long, low hold by a short, high one |
| **Steps of a value, an expiry and a set of sources** | Fixes N503, N505 and N520. The set of used sources and the residual go. The join is exact, and so associative, which ends a special case in the merge of offers |
| For N501, decide no raises while disarmed | Not built. No write could be protected during an outage |
| **For N501, a site's statement in its offer** | Fixes it, also for a site that stays down, and across a `resume` |

Each table states its most common set of sources once, so a cluster with one source pays one byte, in a census with corrections.

## Details

- **A statement in an offer names a decided slot**, as a census does, and lowers no raise list that ends later. One for the offer's own slot would rely on
  clocks to keep a previous process from lowering a new one's hold. Continuous raises would then block it, so the second list joins the first when that happens.
- **A lowering is confirmed once its own source's steps have fallen**, even if the site still inherits another source's hold.
- **I had taken a raise with a stale source index for harmless**, because the next census corrects it. The search with four events refuted that:
  a site that restarts first inherits the value under the wrong name. Raises now state a numbering version.
- **The specification** no longer excuses a confirmed lowering at an inheriting site. It also ends each source's value by that source's own expiry and writes.

## The limit that remains of N501

In run A, a relay's 50 MW is decided and confirmed, the site loses its links or the cluster its quorum, and the site restarts with an old or empty disk.
Run B is the same, but the relay writes 0 kW between the loss and the restart. No decision follows that write, and the disk is as in A.
A must shed 50 MW, because a confirmed hold is never lost. So B does, until the relay writes again.

Once rounding has given a bound to all sites, offers lower none. That is a choice: each site would offer in every slot of an outage, which an overload may have caused.
