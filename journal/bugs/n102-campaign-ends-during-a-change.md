# N102: a replica-group run ended before its change could

- **Found by:** the replica-group campaign, seed 8400185: the change was still in the stage `starting` at the end.
- **Cause:** three members of a group were down until the last fault slot, and the change removed two of them. It rightly waited for their copies, which left it 30 s.
  It changed the committee with 80 ms between the zones. Without any crash, that is in force after 22 to 26 s (3 simulated runs), and `starting` lasts at least 4 s more. After the members' return it took 25 to 26 s too.
- **Fix:** in the generator only. Such a run gets the 120 further slots that the plain campaign gives each change.
- **Test:** `TestGroupRunLeavesTimeForAChangeThatWaitsForAbsentMembers`. The scenario failed with 9 of 21 seeds, and with none at the new length.
- **Cost:** none in the product.
