# Review of the action deadline and the register of inhibits

This review is model-labelled. Its author wrote none of the reviewed changes, which are those after f25f110d.
All runs are simulated, except the scripts in repro/.

## Findings

| | Finding | Evidence | Outcome |
|---|---|---|---|
| 1 | **The upgrade could open an inhibited breaker.** A site misses the last table of f25f110d, which swaps two points. Default IDs follow the points, and the converted file was trusted for one more epoch | `repro/upgrade/upgrade_after_missed_table_loses_inhibit.py` on real processes. f25f110d alone keeps the inhibit | Fixed: converted `clear` states hold only in their own epoch. Such a site needs `--confirm-lost` |
| 2 | **After a disk loss, a light feeder counted with ten times its load.** Its nominal load was marked as measured, so the true reading passed for the lag of the meter | 1 of 1,000 feeder runs (seed 96797) | Fixed, with a unit test |
| 3 | **Rows for absent sites shed too little under constant outages.** Each change of the absent sites makes the sum provisional, so failed breakers are not replaced | The table below | The rows were not merged |
| 4 | The checker accepted `open` for 0 kW, although the cause had been fixed since | 1,300 feeder runs pass that rule without the exception | The exception is deleted |
| 5 | The engine's fuzz test sent none of the register's eight messages | | A second fuzz test does. 1,580 inputs found no panic |
| 6 | The audit forgot a request to drop inhibits when an earlier table came into force | Seed 97850, a false alarm | Fixed |

For finding 3, 100 sites with 30% failed breakers get an order in slot 10. Until slot 150, a random site is cut off for 740 ms every N slots.
The table has the slot of the first replacement, for two seeds.

| N | Witnesses | Rows |
|---|---|---|
| No outages | 17, 17 | 17, 17 |
| 4 | 17, 17 | 17, 18 |
| 2 | 18, 18 | 42, 60 |
| 1 | 23, 18 | 159, 159 |

The feeder audit cannot see this, because each outage restarts its timeout for covering the order.

## What was examined

| Change | Method | Result |
|---|---|---|
| Action certificates | Read the lease, issuer, marker, broadcast and actuation code against `leases.pml` and `action_time.pml`, and each use of a mark outside the lab. 600 runs of the holders' campaign, 2,100 with feeders, and 227 in which the output changes in every slot, under cuts, pauses, clock steps, slower links and a new epoch | No live controller without a marked slot, no two valid outputs, no change before a `valid_until`, and no action beyond `max_excluded`. Test orders, last contacts and absent sites use only named marks |
| The register | Read its rules, its stage, the resets and the converter | Findings 1, 5 and 6 |
| Feeder states | Read the transitions, the sensor and the stored states, and the same feeder runs | Finding 2. No command under an inhibit |
| Fewer syncs | Read the classification and the burst | Each hold, command and epoch is still synced at once |
| The source `dnp3` | Read the masks, and their renumbering at an epoch | Stored masks keep their meaning |
| Feeder IDs | Read the matching of rows without IDs | Only the last limit below |

The models have the code's rules for `NotBefore`, the expiry, the lookback and the deferral after a fall of the action time. They omit
`max_excluded`, the depths above 1 that build on an action mark, the arming after the lease, and suspension. Those rest on the campaign's checker, and on reading.

Four more feeder runs failed, and were not traced. Seed 91593 breaks promise 3 with 5 controllers and old disks, also without action certificates.
Seed 98130 hides open load from the totals. Seeds 91022 and 91098 had wrong totals with an early build, and pass with later builds, whose draws differ.

## Limits that remain

The first three were measured or follow from a test. The others are from reading.

- With a new outage in each slot, 25 sites had no complete sum for 14 s. A returned site closes no breaker above 0 kW meanwhile, and the checker now excuses that. It is now the known issue FT1, with an expected failure.
- A decision that is on time can be later than the lease, which ends 136 ms into the slot. All outputs are then invalid for a moment, but armed.
- After `resume`, writes through HTTP, Modbus and IEC 104 no longer end the bound of a site without its disk, even if it has no DNP3 master. That takes `release --absent`.
- The audit accepts a reset of the register after any two lost disks, also where far more are tolerated. So it would miss a needless reset in those runs.
- A rise for one slot stays the output while the next slots are refused. So the rise that `resume` can now miss has not always ended.
- If no surviving disk has a slot, `resume` looks like a first start, and the register begins as all `clear`.
- A witness's off load is divided among a site's feeders after a disk loss, and each share still counts as measured, as in finding 2.
- The converter compares the points of f25f110d's inhibits with the table, but not the names. A crash between the writes of the two files, directly before the upgrade, can pair them wrongly.
- Without IDs, a table that both renames and swaps two feeders of a site moves the inhibit to the other breaker. f25f110d inhibited both.

## Replaced tests

"Narrower" checks the same in fewer cases. "Looser" accepts a result that the old test rejected. Each of those is justified by the design unless its row says otherwise.

| Test | Verdict | Reason |
|---|---|---|
| `TestDeathOfAllTopLevelRoles...` | **Looser** | Nobody is disarmed, but sites may be fenced. The lease is shorter. The tests of two dead coordinators still forbid a fence |
| Datagram limits of the three storms, and of `calm` | **Looser** | 6,000, 7,500, 7,500 and 4,700 became 7,200, 8,500, 9,000 and 4,800. A change has a second broadcast. This is a cost, and the storm misses its target of 6,500 |
| The checker's `timelySlotCostLimit` | **Looser** | 12 datagrams per controller instead of 10, in every timely slot, although only changes need them |
| `TestBlackoutRecoversAfterEachRepair` | **Looser** | One slot exceeds a budget, as an expected failure of T4. Its author found 0 of 8 other seeds with either build |
| `TestOutputsStayEqualWhenScarceFastSitesAreCutOff` | **Looser** | 163 datagrams on a link of 160 are an expected failure of T4. On 14 new seeds, f25f110d exceeds that budget twice, with up to 212, and this build four times, with up to 178 |
| The audit's `status-fields` | **Looser** | An armed output needs a lease within the last 250 ms, not a present one. A valid output still needs both, and two new records must fail |
| `TestRoundThatMissesAQuarter...`, and two tests of lease ends | Mechanism gone | Spare time never follows a crash |
| Postponements, early verdicts, the adaptive advance, repeated lapses | Mechanism gone | |
| `TestChangeThatMissesItsDueTime...` | Mechanism gone | Its promise is gone too: a late change now makes the outputs invalid until it acts |
| Action times in `actuation`, `broadcast` and `acceptance`; lost certificates; the minimum hold | As strict | They use or drop the action certificate. The limits of the shed times fell by 25 to 40 ms |
| AV8, N584 and N625 as regular tests | As strict | 20 other seeds: at most 538 ms for AV8, and 174 ms for N584 |
| S6, 160 slots instead of 130 | **Looser** | The run is longer. Its author measured the same mean with both builds |
| Action marks in the checker, the specification and the audit | As strict | Each is checked against the leases and its count |
| `observeDueTime` | As strict | The added instants are slot boundaries, which the guarantee already exempts |
| `addHostStall` | Narrower | Stalled slots are exempt from the round bound and the cost. Only the new stall faults have them |
| The recovery check of unreadable slots | Narrower | Only for the proven limit D4, with permanent kills. The slot must still return with its reporters |
| Read-back and recovery after `resume` | Narrower | Every earlier slot is exempt, not only the lost ones. No earlier scenario has that action |
| `checkSettledCommands` | **Looser, and not by the design** | It excuses the first limit above, after any other site's outage |
| `meterOffsetPercent`, `mayPassForLag` | **Looser** | After a closing, the exact load is not required below 10% of the nominal load or 25% of the previous one, instead of 2%. The site discards such readings |
| `sumPendingKilowatts` | Narrower | It is skipped while any site is unreachable or inexact, not only one in the window |
| The feeder audit's `isTripKnown` | Narrower | A trip may count as shed after a restart that follows `open`. The rule is new since f25f110d |
| The audit's bound on the advance | **Looser** | 255 ms instead of under 250, as a roster can state |
| The lab's operator repeats a moved inhibit before it confirms a loss | As strict | The manual requires that of an operator |
| `open` for 0 kW | Undone | Finding 4 |
| `check/feeder_equipment.go` and its three tests | Narrower | `checkClosings` requires 100% instead of 90%, but only in the simulator |
| `TestAuditorComparesWithTheEquipment` | Stricter, and **looser** in `checkHiddenLoad` | It has more rules, and exact loads. It now excuses feeders whose record is lost, and those that move or cannot be observed |
| `allocation`: left open, overdue reports, missed closes, latches | Mechanism gone | No command interrupts another. The exhaustive model and `feeder_test.go` have their cases |
| `allocation`: an unrecorded or late opening | **Looser** | It is stranded for 3 s instead of 1 s, or until its `close` times out |
| `TestFeederOfASiteThatMissesTheEndOfAnEvent...`, `TestWitnessThatMisses...`, the disarmed site, missed slots | As strict | The design counts such a feeder as off. The old expectation remains for silent gateways |
| `TestReleaseThatAllWitnessesMiss...`, the witnesses' missed release | Mechanism gone | The order's start slot replaces it |
| Unread commands | As strict | `open` is withdrawn after 1.25 s instead of 10 s |
| `unseen_close_doubles_shed_load.py` | **Looser** | After a dip, the breakers may close and open again, and the order may be short for 5 s. None moved before |
| `record_omits_second_short_outage.py` | As strict | It waits for each command |
| Stamps, guessed moves, recent epochs after a removal | Mechanism gone | |
| `node/inhibits_test.go`, unreadable inhibits | As strict | No inhibited feeder gets a command, and no operator is needed |
| Five scripts whose tables drop an inhibited feeder | Narrower | That table is now refused. With `--drop-inhibits`, a feeder that returns has no inhibit |
| Four scripts that move an inhibited feeder | Narrower | They state its `id`. One omits the table without the row |
| Two scripts with lost disks of witnesses | Stricter | One also erases the former acceptors |
| `pipelined_inhibits_run_in_reverse.py` | Narrower | It has a longer Modbus timeout |
| `restore_hides_later_cluster_file.py` | Narrower | A restore of all directories now needs `--confirm-lost` at each site |
| N734, N1142, N1222 and N1223 | Stricter | They must pass |
| Resume and migrated holds with `dnp3` | **Looser, and not by the design** | They write through a fourth source: the third limit above |
| Syncs of the checkpoint | **Looser** | A rise for one slot is not synced at once during a burst |
| `backups_restored_in_place_revert_order.py` | Stricter | It now restores in place |
| Invalid readings on Modbus and IEC 104 | As strict | Other invalid values replace those that are now accepted |
| Format versions, transcripts, the removed site's rows in a scenario | As strict | Mechanical |

All deleted test functions and scripts were compared with this list. The only unlisted ones are renamed, moved, or covered by a row above.
The tests that the rows for absent sites replace still need a review before those are merged.
