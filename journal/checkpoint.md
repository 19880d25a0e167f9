# What a resume continues from

## The problem

`resume` combined a rare checkpoint with the last applied output, and guessed what lay between them. Eight conditions wrote a checkpoint, each from one bug.
It still lost a rise that was decided and not applied (N365). It also had to end the steps of an order, because a later rise wrote no checkpoint (N363).

## Options

| Option | Verdict |
|---|---|
| More conditions | Each guess has another counterexample |
| Replace the file at every change | Two flushes and a rename, just when an event needs the disk for votes |
| Write every decided value | A write in every quiet slot |
| **Overwrite one page when the state's summary changes** | Chosen |

The summary is all that a resume keeps, so no condition is left to forget. The write precedes the journal's, so after a kill an equal output shows that the checkpoint is current.
It raised a flush from 3 to 18 µs on ext4. Commands, epochs, rises and the first four other changes are synced at once, and further changes within 5 s.

Later states can still be lost, so every site gets a bound up to the load that the floor keeps shed, also if the survivor kept running. A site with its own checkpoint refutes that bound ([OU9](bugs/ou9-lowering-after-resume.md)).
Bounds above that load are kept exactly, with their lifetimes. Otherwise a hold that began and expired during an outage would be shed afterwards.

With a confirmation count above 1, every site first got an unlimited bound, because a confirmed hold can exceed the floor. That kept the next event shed (N504), and was needless:
a hold above the floor changes the summary, so the checkpoint has it. If a later output shows that the checkpoint is old, every site gets the higher of the two floors,
because a fall shows the end of only one of the holds.

**The limit.** In one run a change is decided, and no surviving disk syncs it before the power fails. In the other it never happens. The survivors are equal, so both lose it.

## Added sites that never ran (N351)

A value has only a hash of those sites. Of 400 seeded runs of the engine, with and without a full stop or an offline change, these stayed disarmed:

| Change | Disarmed |
|---|--:|
| None | 187 |
| A state reply is followed by a roster with the set, and the lookup reads all known rosters | 0 |
| The same, but all disks except one can be lost | 3 |
| A coordinator outside the committee that lacks the set proposes no first slot of an epoch | 0 |

`TestResumeAlwaysExemptsAddedSitesThatNeverRan` has 19 of the seeds.
