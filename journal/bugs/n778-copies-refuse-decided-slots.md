# N778: acceptors that started from backups refused slots that were decided

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom:** all acceptors were restored, and another site ran throughout. 22 to 137 of 165 slots then read `refused` at the acceptors, and `decided` at that site.
- **Cause:** recovery counted a recognized copy as merely restarted. The restored acceptors were then their own witnesses that nobody has the slots.
- **Fix:** a copy counts as lost for all slots up to its start, like an empty disk. Those slots stay `pending` until catch-up finds them.
- **Tests:** `TestCopiedDisksRefuseNoSlotThatTheirOriginalsHaveDecided`, repro/resume/restored_acceptors_refuse_decided_slots.py.
  `TestClusterContinuesFromCopiedDisksOnceEveryAcceptorRuns` now expects the two slots between its copy and the start to stay open.
- **Not chosen:** closing the slots once every member is a witness. If all sites are restored, clients have still read the first outcome.
- **Cost:** if the directories of most acceptors are moved during a full stop, the slots of that stop stay `pending`. That run looks the same
  as one in which the originals went on after the copy. With over t copies they also wait for every absent site, whose last share is unknown meanwhile.

## N801: that unknown share hid stranded load

- **Found by** a model tester of this fix. A site had crashed with 10 MW, and `stranded_kw` fell to 0 after the directories were moved.
- **Cause:** the search for a last contact gave up at the first missing slot.
- **Fix:** it continues to the last contact that the history has. The site stays unknown, and is stranded with that share.
- **Cost:** a search that meets a missing slot reads as far as a complete one, at each retry.
- **Tests:** `TestSiteThatLeftInPendingSlotsIsUnknownWithItsLastKnownShare`, repro/reports/moved_directories_hide_stranded_load.py.

## N801: the pending slots cannot close

All sites stop, and most acceptors' directories are copied. In run A, all sites later start, those acceptors from the copies. In run B, those acceptors first start alone from their originals,
decide some slots, report them, and stop; all sites then start as in A. Every disk and datagram is equal from then on. To refuse the slots in A is to give them a second outcome in B.
The other sites' testimony excludes nothing, because they were stopped in both. Nor does the time of the copy, because the originals outlast it.
The slots close if a kept disk has their decisions, or if enough acceptors have kept their disks. So moving a few directories at a time, while the cluster runs, leaves none open.
