# Review of the limits that the docs state since 55b1d67d

The verdicts and the arguments are model-labelled, by a model that wrote none of these changes. They are by reading, unless a row says otherwise.
A limit needs two runs that the deciding controllers cannot tell apart, and that require different results. Whatever such runs do not cover is a bug.
An [earlier review](review-of-recovery-fixes.md#limits) has the limits that were known issues already.

## Limits that two runs cover

| Limit | The runs |
|---|---|
| More than `max_excluded` missing sites disarm the cluster | [Below](#more-than-max_excluded-sites-are-missing) |
| A disarmed site that hears of no newer output keeps its own | [Below](#a-disarmed-site-hears-of-no-newer-output) |
| A disarmed site can adopt a rise that the cluster has ended | [N750](bugs/n750-adoption-restores-load.md#the-limit) |
| `resume` without data needs one of the lowest ids | [Below](#resume-without-any-data) |
| A site without its inhibits, and without its witnesses' answers, commands no breaker | [Below](#a-site-has-lost-its-inhibits) |
| A feeder that follows a deleted, inhibited one is inhibited | [Below](#a-site-has-lost-its-inhibits) |
| An inhibit gets 504 at a site that is cut off | [BR1](bugs/br1-inhibit-is-lost.md#rejected-options) |
| The end of an inhibit is refused once on an older connection | [SP7](bugs/sp7-delayed-command-undoes-newer.md#the-end-of-an-inhibit-on-modbus-and-http) |
| A display that polls the commands hides a failed gateway | [N708](bugs/n708-dead-gateway-blocks-order.md#rejected-options) |
| A silent gateway's open breaker counts as shed, and the rotation pauses | [N892](bugs/n892-silent-gateway-counts-as-known.md), [N811](bugs/n811-rotation-stops-at-the-limit.md) |
| A breaker that is open without a record is stranded | [N812](bugs/n812-unstored-opening-is-hidden.md) |
| An outage prevents the census of an order's slot | [OU4](bugs/ou4-lowering-restores-nothing.md#what-remains) |
| After `resume` or an upgrade, an absent site or one without its disk keeps a bound | [OU9](bugs/ou9-lowering-after-resume.md), [OU5](bugs/ou5-timed-request-never-ends.md) |
| A removed site that is cut off keeps its share | [OU8](bugs/ou8-removed-site-keeps-its-share.md) |

### More than `max_excluded` sites are missing

The operator sets how many sites may keep an older output, from 0 to n-1. One more falls silent, and the demand then changes.

- **Run 1:** those sites are destroyed, with their load.
- **Run 2:** they are cut off, and their equipment follows the old output.

The others receive the same datagrams. A change in run 2 exceeds the setting, so run 1 has none either, and the others must say that their output no longer follows the demand.
A site in maintenance is known to keep its output, so it counts without any such doubt. 55b1d67d had this limit too.

### A disarmed site hears of no newer output

- **Run 1:** the site is cut off, alone or with a minority, and the cluster keeps its output.
- **Run 2:** the same, and the cluster changes its output.

The site has the same inputs. Any change in run 1 sheds or restores load that nobody has decided, so it keeps its output in run 2.
Without a quorum, the site's side cannot exclude a majority that decides beyond a cut, so these runs cover that case too.

### `resume` without any data

A cluster has at least three sites, and added sites get higher ids than all earlier ones. An edited cluster file does not show which of its sites are new.

- **Run 1:** all sites of the file are members, and have lost their disks. The three with the lowest ids are down.
- **Run 2:** those three run the cluster beyond a cut, and shed load. The others were never added, and have started with the edited file.

The running sites have the same file, empty disks, and the same datagrams. `resume` in run 2 starts a second cluster at 0 kW, so it must wait in run 1.
With a `max_excluded` below 3, the rule that all others must run refuses both runs already.

### A site has lost its inhibits

- **Run 1:** an operator inhibits a feeder, and the site's disk is then replaced.
- **Run 2:** the disk is replaced without that inhibit.

The site and all that answer it have the same state if the holders of the stamp are unreachable, or if the site ran a release without stamps ([N784](bugs/n784-inhibit-lost-during-upgrade.md)).
Run 1 must not open the breaker, so run 2 waits too. A confirmed stamp can be on just half of the witnesses and acceptors, so fewer answers than required can miss it.

A change deletes the row of an inhibited feeder, and a later one adds a row with a new name and point at that site. In one run that is the same breaker, and in the other a new one.
The tables are equal, so the new row is inhibited in both.

## Limits that they cover in part

| Limit | Covered | Not covered |
|---|---|---|
| An `open` after a short `close` is replaced only after 10 s and up to two timeouts ([N766](bugs/n766-late-replacement-after-short-close.md)) | [Until the cyclic report is overdue](#an-open-follows-a-short-close) | The wait runs from the `close`, not from the gateway's last report, which can be 10 s older |
| An unprotected write is lost with its site, or the earlier hold stays | No surviving controller has received its offer ([H1](limits-of-holds.md), [OU4](bugs/ou4-lowering-restores-nothing.md#what-remains)) | A survivor has received an offer that no decision contains. The client has had no successful reply in either case |
| A site that is added, or gains feeders, after a removal inhibits itself ([N734](bugs/n734-readded-site-loses-inhibits.md), [N845](bugs/n845-member-inherits-feeder-without-inhibit.md)) | The removed site had inhibits, or their stamp is unreachable. A moved, renamed breaker and a new one then give equal tables, and the first must stay closed | The removed site had no feeders, or its witnesses know that it had no inhibit |
| A site keeps its load after a missed fall, or without an output | Its side has at most `max_excluded` sites ([N750](bugs/n750-adoption-restores-load.md#the-limit), [adoption](output-adoption.md#a-controller-without-an-output)) | More sites can state that they have nothing newer, which excludes an armed cluster elsewhere (SP4) |
| A site that fails while one feeder is to close has all its feeders stranded, and replaced ([BR3](bugs/br3-closed-feeders-count-as-shed.md)) | The feeder that was to close | The others, whose points and loads the witnesses have |
| A site that has skipped epochs is inhibited, and some tables need `--base-epoch` or points ([N881](bugs/n881-missing-epochs-count-as-none.md)) | No controller has those epochs any more | A peer has them, or each configuration could carry the facts |

### An `open` follows a short `close`

A gateway reads `close` and then `open`, within the breaker timeout. The site is the server on each interface, so it cannot ask for a position.

- **Run 1:** the gateway closes the breaker, and fails before it has reported that or opened it again.
- **Run 2:** it reads the `open` before it has moved the breaker, and so has no change to report. It then loses its connection until its cyclic report.

The site sees the same reads and reports until that report is overdue: 10 s after the last one, plus its delay, which the breaker timeout bounds.
An earlier replacement sheds the load twice in run 2. If no client has read the `close`, the breaker has stayed open, and the wait leaves no load on.

## Limits that no two runs cover

| Limit | Why the controllers could do better |
|---|---|
| Copied first-start tokens start a new cluster unless a running one is heard | A copy from before the first start equals a restored one. But nothing requires the first to start without `resume`, and the controller recognizes both as copies |
| A removed site's open breakers stay open | A removed site that runs learns of each fall. It is not told whether another site has taken over its breakers, which the members know |
| A removed site without an output keeps its share until 0 kW; a revoked site can read rises of the output | The members could tell it that it has no share, and state only falls |
| The only site with feeders cannot be removed during an event | A table must have a feeder, and cannot be deleted above 0 kW. On 8 real processes, a dry run without the site and the table was accepted at 0 kW, and refused during an order |
| A paced first write gets 504 or exception 11, and is lost if its site fails; holders beyond 400 bytes wait ([OU2](bugs/ou2-rounding-invents-holds.md#cost)) | The coordinators have the offer, and leave it out to keep the slot on time and the state in one datagram |
| After `resume`, a timed hold lasts up to 96 s longer ([OU9](bugs/ou9-lowering-after-resume.md)) | The checkpoint rounds the expiries to save syncs |
| A site with a lost epoch stays fenced until it gets an empty directory ([N790](bugs/n790-lost-epoch-returns.md)) | It knows that the epoch is lost, and leaves the decision to an operator |
| A lowering waits for a census if its site has missed decisions; some clients cannot end their holds after a restart or a reload | [OU4](bugs/ou4-lowering-restores-nothing.md#what-remains) and [SE4](bugs/se4-removed-token-hold.md) give no runs for these |

Three more are only in the journal: a delayed IEC 104 command at a controller that is about to stall ([SP7](bugs/sp7-delayed-command-undoes-newer.md#what-remains)),
a witness that was down throughout the wrong clocks ([N987](bugs/n987-rewind-discards-witness-copies.md)), and the list of feeders without a removed site's epoch ([N874](bugs/n874-fenced-and-removed-sites-are-not-named.md)).
