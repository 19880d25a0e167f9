# BR9 and BR10: a site forgot its open feeders, and no figure showed them

Found by model testers of the feeders and of the operator's tools, on real processes. Each has a script in repro/feeders.

| Script | Cause | Fix |
|---|---|---|
| `full_disk_restart_forgets_open_feeders` | `open-feeders` needed a new file | It is written at each start, has a constant size, and is overwritten on a full disk |
| `returning_site_reopens_replaced_feeder` | A stored feeder got `open` without a reading | It gets that only after it reports open |
| `second_restart_forgets_stranded_feeder` | The mark of a lost command was not stored | It is stored, and an unreadable file sets it |
| `restored_backup_hides_open_feeder` | Only acceptors recognized a copy | Every site does |
| `exempted_feeder_stays_open_after_disk_loss` | Exempt feeders got no mark | They are stranded if a witness knows of open feeders at the site. They get no command on that guess |
| `cut_after_rise_hides_open_feeders` | The witness's copy preceded the rise | It counts the window's later additions as stranded |
| `removal_hides_stranded_feeder` | A change could drop an open feeder's point | `config apply` asks the site or its witness, and refuses |
| `release_reply_omits_stranded_feeders` | The reply had no balance with feeders | It has the load that the absent sites' witnesses report |

**Cost (derived):** 6 KB and one write per start. After a restart, an open feeder has the command `none` until its next report. With absent sites, the reply to a release takes up to 1 s longer.

Marking all exempt feeders after an empty disk was rejected: a new site would show its normally open ones as stranded.

## Load that was shed twice, or was in no figure

| Script | Cause | Fix |
|---|---|---|
| `lost_record_sheds_twice` | With an empty disk, a shed breaker and a tripped one give the same readings | A witness's copy names the off points, and the site gets it with its first stamp |
| `full_restart_sheds_dead_sites_load_twice` | The copies were only in memory | Witnesses store them in `witness-copies`. They count as off only under an unchanged window and expected load |
| `site_is_removed_during_event` | A removed site's copies were dropped | Its last witnesses report them as stranded until the table changes |

**Tests:** `TestWitnessRestoresTheOpenFeedersOfALostDisk`, `TestStoredCopiesCountAsOffOnlyUnderTheirWindow`, `TestOpenFeederOfARemovedSiteIsStrandedUntilTheTableChanges`.

**Cost (derived):** 2 to 33 bytes in a `Witness` message with off load. During an event, a witness of a shedding site writes one small file for each change
of a copy, the window or the expected load. A removed site's load stays stranded after a crew has closed its breakers, because nobody can report that.

Each feeder's own load was left out of the copy: it would take up to 1 kB. So a restored feeder counts with its nominal share of the site's off load.

A site is still replaced while no listed witness has its copy. Nobody then knows what it has shed, and the totals count it as unknown.
