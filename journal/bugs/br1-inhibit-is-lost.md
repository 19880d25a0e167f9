# BR1: a confirmed inhibit or maintenance was lost, and the breaker got `open`

Found by model testers of the feeders, the field interfaces and the operator's tools, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| Pipelined Modbus writes; a delayed HTTP request | The write guard ordered only the start of a goroutine, and HTTP had none | `StartInhibit` changes the state inside the guard, for all three interfaces |
| A table is rolled back; a start on an older epoch | The conversion kept only the rows of the table in force | An inhibited entry stays stored when its row is gone |
| A new name, and swapped points | Any match by point counted as the same feeder | An inhibit whose name is gone also covers the next new names |
| A new or restored disk | A missing file meant "none" | The witnesses store a [stamp](../../docs/protocol/inhibits.md), which the site checks after each start |
| A new disk in maintenance | The same | The site keeps the roster's maintenance, unless the file `left-maintenance` shows that an operator has ended it |
| Cyclic writes (SE6) | Each was saved and audited | An unchanged state is not saved, and a source's repetition is not audited |

**Tests:** `inhibits_test.go` and `inhibit_state_test.go` in internal/node, `inhibit_stamps_test.go`,
`TestDelayedEndOfAnInhibitDoesNotReplaceALaterInhibit`; in repro, the scripts with `inhibit` in their names, and `disk_replacement_ends_maintenance`.

**Cost (derived):** up to six exchanges of two small datagrams at each start of a site with feeders, and three for each change. The reply to an
inhibit waits for one round trip, and is 504 at a site that is cut off. A site with a new disk and without most of its witnesses waits for them, or for an operator.

## Rejected options

- **Always ask an operator after an empty disk.** A new cluster has empty disks too, and a site that is replaced during an event would never close its breakers.
- **Confirm an inhibit at a site that is cut off.** If its disk is lost before the link returns, its witnesses see the same messages as from a
  site that crashed without an inhibit. One of the two must be treated wrongly, unless the reply was no confirmation.
- **Send the inhibited points to the witnesses.** Points can move while the site is away, and 250 names fit no datagram.
- **Infer the end of a maintenance from the stored roster.** That file is not rewritten when its lists become empty.

## Faults of the first fix

A model tester of the fix found these on real processes. Each has a script in repro.

| Script | Cause | Fix |
|---|---|---|
| `site_inhibit_off_ends_lost_feeder_inhibit` | One command ended the site's inhibit and confirmed the loss | The confirmation is `--confirm-lost` |
| `outdated_witness_ends_inhibit` | "All listed witnesses" let a write and a read miss each other | Half of them for a write, and a majority for a read |
| `upgrade_with_dead_witnesses_commands_nothing` | A directory without a stamp counted as new | The start of a new or copied one stores that it is unverified |
| `removed_site_reopens_closed_breaker` | A removed site kept its rows, and so its commands | It withdraws them |
| `rollback_after_renumbering_ends_inhibit` | The end of an inhibit at a point ended those of its former names | They stay inhibited by name |
| `ended_inhibit_of_renamed_feeder_inhibits_new_disk` | Those names stayed in the digest, so a later new disk inhibited the site | The digest omits them |
| `removed_feeders_stay_in_counts` | The counts included a removed site's rows | They omit them |
| `readded_site_loses_inhibit` | A site that is added again has a new ID and new witnesses | [N734](n734-readded-site-loses-inhibits.md) |

A model tester of the fix found that it redirected a new inhibit on a pooled HTTP connection. That now runs at once, because a late inhibit moves no breaker (`TestInhibitOnAnIdlePooledConnectionNeedsNoRedirect`). Its end still needs the redirect, because it looks like a delayed one.

## The disks of a site and its witnesses are lost together

Only those four controllers had the stamp, so afterwards they equalled four that start for the first time, as in each gradual installation, and the breaker opened.

**Fix:** the acceptors store the stamp of a site with inhibits too, and a site with a new or copied directory asks them. That uses the existing message and file.
A confirmed inhibit is on the disks of a majority of the committee, counting the site if it is an acceptor.

| Rejected option | Reason |
|---|---|
| Ask the acceptors only if no witness has a stamp | The surviving witness can be outdated, and the first command would wait for two round trips |
| Send every stamp to the acceptors | After an upgrade or a removal, each site has one, and each acceptor would rewrite its file for each |
| Adopt an acceptor's stamp at once | One that has missed the end of an inhibit would inhibit a new disk if it answered before the witnesses |

**Cost (derived):** one exchange with each acceptor for each change at a site with inhibits, and at each start with inhibits or a new directory. An inhibit gets 504, although it is in force,
while most acceptors are unreachable. The first command of a new directory waits for one more round trip, and a slot for each 64 IDs: up to 4 s with 1,000 sites.

**Limit:** an inhibit is lost with every disk that has its stamp: that run equals one without the inhibit.

**Tests:** acceptor_stamps_test.go; repro/feeders/lost_disks_of_all_witnesses_end_inhibit.py. Of 12 mutations of the fixes in this file, 4 passed the unit tests of their package:
no query, no stamp after an acceptor's return, none at the end of an inhibit, and a reply without witnesses. Each now fails a test.

## The committee changes while the site is down

- **Found by** a model review of that fix. On real processes, the breaker opened after the loss of the four disks.
- **Cause:** only the site sent its stamp to the acceptors, and it asks only the current ones.
- **Fix:** while the site is unlisted, its witnesses and the former acceptors send a stamp with inhibits to each acceptor, again after that has been unlisted.
- **Option:** if the acceptors passed it on too, each absent site would cost the square of the committee's size.
- **Cost (derived):** one exchange of each such holder with each acceptor, for each absent site with inhibits, and at most one request of a holder in each slot.
- **Tests:** `TestHolderPassesTheStampOfAnUnlistedSiteToTheAcceptors`; repro/feeders/committee_change_in_absence_ends_inhibit.py.
