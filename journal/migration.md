# Converting released data outside the engine

## The problem

Per-site bounds replace the output state and the stored requests. Earlier upgrades left old bytes on the disk, so the state's decoder read three formats,
`Decide` had cases for two releases, and request copies had a flag for their origin. N30, N60, N205 and N235 all came from those cases.

## Where the conversion runs

| Option | Verdict |
|---|---|
| Decode old states in the engine | Every later change of `Decide` must consider them |
| A command that the operator runs | One more step at each of 1,000 sites, and one more to forget |
| A step before `storage.Open` | A full or read-only disk would prevent the start, so that site would shed nothing |
| **A file system that presents the directory in the current format** | Chosen. It converts in memory, under the lock, and stores the result before the first write. A failure is an ordinary disk failure, which the store retries |

The converted files are staged, the identity file commits them, and they are then copied into place. `TestConversionHasOneResultAfterTwoCrashesAtAnyOperations` crashes at each operation.
A test on a full disk found that the delayed conversion was reported as a [loss of files](lost-files.md).

Two things are not converted:

- **Configurations.** Votes and peers name them by the hash of their bytes. So an unchanged cluster file can have another hash than the stored epoch 1, and a site with an empty disk fetches the stored one.
- **History cells of format 1.** Their decoder has 33 lines, and stays in package storage. Converting would rewrite up to 666 MB per site during the full stop.

## What a state becomes

A quorum of equal votes must stay equal. So the conversion reads only the value: a site can lack the value's configuration, and request files differ.
The exception is the shadow flag of format 2, which comes from the output journal.

| The released state | Bounds |
|---|---|
| Format 2 has a table of all holds | Exact, with their lifetimes |
| Format 5 lists up to 16 holders | Those sites get the floor. Unlimited if k can exceed 1, now or in an earlier epoch |
| Any site can be a holder, in epoch 1 or without any hold | Left to the next slot, as after a resume: the floor with k = 1, else unlimited |
| The same in a later epoch | Unlimited, because k can have been lowered |

Every source counts as used, so a site with a bound inherits it until `release --absent`. Reading the site's own request file would avoid that command, but an old backup hides a hold (N30).
A first version gave format 2 unknown holders too. `upgrade_unconfirmed_hold` then kept 30,000 kW shed that only one of two required sites had asked for.

The new readers were compared with the decoder of 1fb2fd03 on 13,082 states of distinct shapes from that release's tests, without a difference. 78 of them are test data.

## The owner of a released hold

Earlier releases kept a hold per client, and a second client may have no declared name yet.

| Option | Result |
|---|---|
| Mark every declarable name as used | Three default sources that wrote 0 kW ended a second relay's hold |
| Also mark the implicit source | A state with only unknown bounds did not encode its sources, so this failed after bdbd3e2. The bit also outlasted `release --absent` |
| **A separate bit, `MigratedSource`** | Chosen. While it is set, no write makes a source known. `release --absent` clears it, and so do bounds of 0 |

## A request that expired while the release was disarmed (N530)

1fb2fd03 raised its floor without a certificate, and withheld that output until a census of the request files. The conversion keeps the floor, so the request is shed.
Two runs of 10 real processes ended with the same value: setpoint 0, output 50,000 kW, state `8381808008d086030000000105`.

1. The cluster was disarmed. Site 5 asked for 50,000 kW for 2 s, which nobody applied.
2. Site 5 had a confirmed and applied hold of 50,000 kW. It stopped, and the cluster was disarmed.

So no conversion of the value can drop the first and keep the second. The disks differ, so the sites must be asked.

| Option | Verdict |
|---|---|
| Each site bounds its inheritance by its own request file | An old backup hides a confirmed hold (N30) |
| Every site proposes the holds in its files again | A replica that missed a withdrawal revives the hold, and the output dips while the holder is absent |
| Refuse to convert a withheld state | Sites that have converted cannot go back, so neither release would have a quorum |
| Drop every rise that no site has applied | Loses a hold that still stands |
| Stay disarmed until an operator decides | Never wrong, but a standing hold would wait for a person too |
| **Stay suspended until a census of the applied outputs and the request files decides** | Chosen |

The census confirms the rise if one site has applied it, or its holder's files have a standing hold. A replica's copy counts only while the holder is absent.
The census refutes the rise only if it counts every member, each in the process that has read its files. That needs no knowledge of the replica groups, and
tolerates more old disks than 1fb2fd03 did. The rule is in `shedding/verification.go`, and reads no released format. It is still the one part of `Decide` that only an upgrade uses.

The cost is a wait. With an ended, unapplied request and a dead site, a second restart or a stale replica, the cluster sheds nothing until `release --absent`, which every upgrade needs anyway.
A site's last output and a standing hold both confirm at the first census, so an ordinary upgrade does not wait.

## Holds of unknown value

With k above 1, a released value names the holders but not their values, so they keep unlimited bounds until the upgrade's `release --absent`. If the operator omits that step,
k such sites keep a later event shed. The request files could narrow those bounds while every site runs. That is not built, because the same step also ends every other migrated hold.

## Added sites that never ran (N205)

bdbd3e2 did not store them, so the migration searches the history for a mark that lists each. The earlier search gave up after 3 days, and at 10 s without a mark.
A site that ran only while nothing was marked has applied no output, so the second limit was needless. The search now runs backward and in bulk, at 0.6 s per million slots from the page cache.
It ends in its first step unless an added site was absent at the stop. A site whose only marks are pruned looks like one that never ran, and is exempt until it returns.
