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

## Results

All figures are simulated. The search with four events passes `losses`, `sources`, `commands`, `count_2` and `outages`: 2.2 million runs.
The earlier engine violates the new specification with three events. Two campaigns of 150 runs, one with `--holders`, had no failure.
On one seed each of `storm`, `tiered`, `standing`, `emergency/rise` and `emergency/restore`, validity is equal, and bytes and median decision times differ by at most 0.2%.

## The limit that remains of N501

In run A, a relay's 50 MW is decided and confirmed, the site loses its links or the cluster its quorum, and the site restarts with an old or empty disk.
Run B is the same, but the relay writes 0 kW between the loss and the restart. No decision follows that write, and the disk is as in A.
A must shed 50 MW, because a confirmed hold is never lost. So B does, until the relay writes again.

At first, offers lowered nothing once rounding had given a bound to all sites, which left N501 open for many holders.
Now every site with too high a bound offers while a rise is deferred that nobody asks for. They do so lowest first and within the table's size, as in a census.

## Sites that have just failed

Two kinds of rounding raised a site that had failed too recently for any roster or certificate to show it. No guard was involved.

**A raise list with over 16 runs named all holders**, so that its bytes change little. In the national scenario, a site that had asked for at most 150 MW thus got the others' next value, 225 MW.
The list now omits up to 8 runs of silent holders. Of nine seeds, six end at 0 and three at 150 to 154 MW. With 40 staggered holders among 380 sites, that costs 2% more bytes and 0.5 ms.

**More than 48 raises became a raise of all listed sites.** A bitmap names any set of up to 384 sites in the same 48 bytes.

| Scenario | Without a bitmap | With one | Chosen |
|---|---|---|---|
| 200 sites, 3 of which fail just before 200, or 150, raise: runs that need a command | 10 of 10, 10 of 10 | 0 of 10, 0 of 10 | Yes |
| 250 of 380 sites raise: median decision, kB per slot (3 seeds) | 87.7 ms, 70.4 | 87.0 ms, 69.7 | Yes |
| 80 of 120 sites at 256 kbit/s: slots on time (3 seeds) | 100% | 99.3% | No |
| `emergency/step`, 1,000 sites: p99.9 of the decision, valid outputs (1 seed, 160 slots) | 126 ms, 100% | 158 ms, 99.4% | No |
| `emergency/rise`, likewise | 129 ms, 100% | 188 ms, 98.8% | No |

Larger clusters therefore still need `release --absent`. Two other options were not built:

- Drop a rounded raise if the next census does not count its site. That site can have replied to its client, so no rounded write could be protected before the census.
- Let relays name their silent children. That is short only if nearly all sites raise, and misses the children of a failed relay.

## Later finds

| Found by | Cause | Fix |
|---|---|---|
| Campaign seeds 890166 and 890928 | Rounding of the base gave an inheriting site's bound to all holders, with their later expiries. Each further restart inherited it again, so an ended value could stay shed for ever | Rounding leaves the newest census's uncounted sites out, as it does absent ones. Such a census is therefore not omitted while there are many holders |
| Campaign seed 890566 | `release --absent` began within a restarted site's guard. The site could not tell that it followed the start, and kept inheriting | The completion's slot decides that. The release waits up to 8 slots for such a site |
| Campaign seed 850256 | A regression. After a release, a hold that was offered without a raise got all declarable sources, so restarted sites waited for sources that never write | It gets the sources in use, as before |
| A test of seven sites with three holds each | Corrections stopped at 96 bytes, a limit that had assumed one step per site | Up to 16 holders with several holds may use the table's reserve |

Campaign seed 840074 showed an error of the specification. It required a fall in the slot after a holder's removal, although four other sites had been rounded up to that holder's value.
A run in which one of them has a confirmed hold of just under that value has the same state, so the fall needs their census. It came after L slots. Without rounding, the fall is still required at once.
