# One bound for each site, in place of replica groups

All figures are simulated. "Before" is 1fb2fd03, and "after" includes the other changes of the release.

## Problem

Each site stored its holds with three replicas. That was a second replication protocol beside consensus, with its own quorums, recovery and reconfiguration.
[Holders](holders.md), waivers and exempt sites then copied parts of it into the decided state. Sites that were absent before an event could still prevent its end.

| Option | Result |
|---|---|
| Every hold in the decided state | [Too long](requests.md#problem) when most sites ask for load |
| More rules for replica groups | Each earlier rule had gaps of its own |
| **An upper bound for each site in the decided state** | Rounding up can shorten it without losing a hold. Sites store nothing |

The [architecture](../docs/protocol/requests.md) has the rules, and [deltas](state-deltas.md) keep the messages short.

## Details that tests forced

- **Two raise lists.** With one, continuous writes keep it newer than every census, and nothing falls.
- **A residual value.** Joining a high hold of seconds with a low one without expiry made the high value permanent. Two holds that both expire still share the later expiry.
- **The inherited bound is a copy** of the first one seen after the start. Otherwise each later write became part of it. A write before that decision still does.
- **Used source names.** Without them, a restarted site waits for sources that never write. The set is converted by name when an epoch reorders the names.
- **`release --absent` ends inheritance only when it completes**, so a failed command ends nothing.
- **A census's requests also limit its corrections**, which can be rounded up. Otherwise the output fell only some slots after a confirmed lowering: in 3 of 30 fault-free runs with 19 staggered writers, against none now.
- **A lowering waits for other sites' earlier raises above its value.** A late relay passes on only the raises that the decision lacks, so their rounded value can outlast its owner's entry. Allowing that in the specification would have weakened the confirmation. Of 20 seeds of one scenario, 7 failed before, and 3 when it waited only for raises up to the replaced value. None fails now. The wait stays within that for the site's own raises.

## Falls that need a command

Runs of 10 that end with load shed after all running sites have written 0 kW. There are 200 sites, whose holds do not expire. Each cell is before, then after.

| Fault | 10 holders | 40 | 200 |
|---|--:|--:|--:|
| 6 sites die 5 s before the event | 0, 0 | 0, 0 | 0, 0 |
| 3 die in its first slot, before they write | 0, 0 | 0, 0 | **0, 10** |
| 3 die during it, some with holds | 1, 1 | 4, 4 | 10, 10 |
| 6 restart during it | 0, 0 | 0, 0 | 0, 0 |

The second row is the cost of the design. When too many sites raise at once to be named, all listed sites are raised, and a site that has just died is still listed.
`emergency/zone` and `emergency/hurricane` therefore need `release --absent`. In return, `mass-outage-prevents-fall.yaml` needs no command any more.
With 40 holders among 2,500 sites, of which 250 fail, three seeds ended at 0, 840 and 837 MW before, and at 0, 225 and 0 MW after.
[Later changes](sources-in-bounds.md#sites-that-have-just-failed) removed the 225 MW, and the second row for up to 384 sites.

## Cost

Means of 3 seeds for the emergencies, and of 3 or 4 seeds with 240 slots for the others. Each cell is before, then after.

| Scenario | Valid outputs, % | Median decision, ms | kB per slot |
|---|--:|--:|--:|
| `storm` | 74.0, 74.0 | 98, 98 | 202, 203 |
| `tiered` | 72.2, 72.4 | 74, 69 | 203, 204 |
| `narrow` | 100, 100 | 258, 257 | 261, 246 |
| `standing` | 100, 100 | 111, 117 | 199, 203 |
| `quiet`, with one to three events | 100, 100 | 102, 105 | 126, 133 |
| `emergency/step` | 100, 100 | 104, 104 | 129, 122 |
| `emergency/rise` | 100, 100 | 103, 104 | 168, 146 |
| `emergency/restore` | 100, 100 | 105, 115 | 203, 226 |
| `emergency/outage` | 100, 100 | 106, 107 | 177, 183 |
| `emergency/reroute` | 99.8, 99.8 | 115, 122 | 278, 207 |
| `emergency/slow-hosts` | 100, 100 | 123, 123 | 274, 253 |
| `emergency/zone` | 97.8, 97.8 | 105, 104 | 173, 156 |
| `emergency/zone-lte` | 97.0, 96.7 | 120, 120 | 195, 185 |
| `emergency/hurricane` | 96.1, 95.8 | 113, 100 | 202, 156 |
| `emergency/combined` | 92.9, 94.0 | 120, 121 | 299, 283 |

Slots without writes cost the same as before. Only `hurricane` and `combined` have failed first rounds: together 14 before, and 15 after.
In `slow-hosts`, the slots on time fell from 99.7% to 97.2%. In `hurricane`, the slowest rise took 1.3 to 1.5 s before, and 1.5 to 2.0 s after.

Each renewal of a timed hold is a raise, and so keeps its slot from being steady. With 8 sites that renew once a second in different slots, a slot costs 232 kB instead of 149 kB.
[Renewals now leave it steady](steady-bytes.md#renewals-and-few-proposers).

## Size

The aim was 3,000 lines. Holds and policy have about 5,470, without tests:

| Part | Lines |
|---|--:|
| The coordinator's rules, rounding, spares and the status | 1,820 |
| Encodings | 1,140 |
| The site's side | 900 |
| Tables of bounds | 620 |
| Commands | 430 |
| Upgrade, resume and rewind | 280 |
| Policy | 180 |
| The connection to feeders | 110 |

No function is unused. Plain encodings would still leave over 4,500 lines, and each byte of state delays a decision. The rest goes only with a promise.
The one step of `Decide` that only an upgrade uses needs [a census of all disks](migration.md), so it cannot move into the conversion. It can go once
upgrades from 1fb2fd03 and earlier are no longer supported.
