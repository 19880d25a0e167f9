# Bounds that protect confirmed writes

Model testers found about a dozen ways to lose a hold in bdbd3e2. The campaign and the audit had reported almost none, for two reasons.

**The bounds excused the losses.** They protected a write only once it had been a marked setpoint, or had stood for 5 s without a fault.
Against stale replicas, that protection ended with any disk fault in the group, and whenever the floor could be 0 kW.

**Random faults seldom hit one group in order.** A loss needs a replica that misses the write, and then the failure of those that have it, before that replica has caught up.

## The bounds

`history.bin` has format 5, with a record for each confirmation, and with empty disks told from old ones. The simulator and the lab's backend
write that record where a client would get its reply. The audit takes it from the replies. The bounds read no acknowledgement, quorum or verification of the engine.

- From the slot after its confirmation, a write replaces all earlier ones of its source, in both bounds. So a lost withdrawal fails too.
- With a confirmation count of 1, the floor must have reached a confirmed hold by then.
- One excuse remains: two members with old disks, or all but one with lost disks, since they last verified their copies. A slow or failing disk counts as old, because the history gives it the same class as a corrupt one.

The two excuses above are deleted. The older inferences stay, because they protect unconfirmed writes and the histories of formats 2 to 4.

## The campaign

`campaign --replica-group` has its own generator, so the other seeds keep their faults. `zone_delay_ms` is one more fault from its own random stream, in both generators.

The first generator drew each member's disk and downtime independently. It passed 200 runs on two of the four weakened engines below. The second
fails all holders at once in most cases, and lets the one with the lost disk return first.

Each engine is today's with one rule weakened towards that of bdbd3e2. bdbd3e2 itself was not run, because it has no confirmations. The runs are simulated, from
seed 1 to the third failure or seed 200. `TestReplicaGroupCampaign` runs those 200 seeds, which the unchanged engine passes.

| Weakened rule | Bug | First generator | Second generator |
|---|---|---|---|
| A write is confirmed at once | H3, H6 | 3 of 158 runs fail | 3 of 44: seeds 38, 40, 43 |
| One verified replica speaks for a site | H1 | 1 of 200 | 3 of 50 |
| Two disks verify a copy | H4 | 0 of 200 | 3 of 139: seeds 38, 49, 139 |
| Any earlier release verifies a copy | H2 | 0 of 200 | 2 of 200: seeds 38, 192 |

Of 2,983 runs on the unchanged engine, three failed:

- Seed 766 is [N37](bugs/n37-rewrite-after-missed-release.md).
- Seed 2373 was an error in the new bound. It required a floor for a write that a release had ended just before its confirmation.
- Seed 1138 is a remainder of D4. All 11 controllers lose power, three stay down, and a reported `refused` slot can be read nowhere.

After N37's fix, two of 2,173 further runs failed, both like seed 1138: seeds 10551 and 10561.
Two of 381 ordinary runs with up to 40 controllers failed. Seed 7700280 broke the round bound, and was not traced. Seed 7700297 was the
error of seed 2373 in another form, which the first correction had missed: a lower write came between a write and its confirmation.

**Not covered:** several sources on one site, added sites, clock faults aimed at the group, and faults at the replicas that a change brings in.

## The audit

The audit took a 504 for a lost reply, and never wrote to that process again, so its steps failed. It now records such a write as in force but unconfirmed.
The steps `stale-replica` and `unconfirmed-write` are new.

Two full runs with 25 real processes on two shared cores, seeds 1 and 2, showed no lost hold and no split slot. They showed:

| Finding | State |
|---|---|
| Without a fault, writes were not confirmed in 43 slots of the second run, mostly in emergencies. Those that the report lists were Modbus writes that got exception 5 after 0.8 s | Open. `proposal-accepted` fails |
| An output that is over 32 s old has `known_depth` 0, because `Actuation.Read` takes the depth from the window of decisions | Open |
| After a restart of all, complete counts of one slot had `rounds` 5 at one controller and 8 at another, with `hops` 8 | Open. The guarantees allow different `rounds` only with `hops` 0 |
| The audit restarted an added site without its disk from the first cluster file, which the site rightly refused | Corrected in the audit |
| One slot was below the new lower bound | The error of seed 2373 |
