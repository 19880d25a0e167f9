# N304: a new replica that restarts before its epoch counts as a lost disk (open)

- **Found by** a model developer, in a control run of seed 85000948 with all disks of the group kept. All runs are simulated.
- **Symptom:** the output does not fall, and a change that removes the group's dead member stays in `preparing`, until `release`.
- **Cause:** a change of the committee also replaces a replica, in a group that has one dead member. The incoming replica has verified its copy, and restarts just before the start slot.
  `newReplicas` knows only the groups in force, takes the copy for a former one, and clears its intact flag. The outgoing member leaves before the copy is verified again.
  If the site has restarted too, two intact disks and one verified replica are left, which verify nothing. From there it is [N103](n103-change-waits-for-dead-replica.md).
- **Attempt, not kept:** keep the flag of such a copy for the first 12 slots. That took the scenario below from 20 failures in 20 seeds to none, and the tests of the requests passed.
  It was rejected by argument, and no test shows the harm: the flag can be from an attempt at the change that was abandoned while the replica was down. That copy has missed
  confirmed writes without counting as the one member that a quorum may lack, so with one old disk it could end a confirmed hold.
- **Not attempted:** storing with the flag the attempt to which it belongs, which changes the format of the request table.
- **Test:** `incoming-replica-restarts.yaml` in testdata/known. With seed 1, it passes and the output falls if only the site restarts.
