# N104: an absent site's unconfirmed hold keeps more load shed than it asks for (open)

- **Found by:** the fault campaign, seed 53000497.
- **Symptom:** the output stayed at 880,653 kW after that request had ended. The only one that could remain was a hold of 842,419 kW at a site that was cut off.
- **Cause:** two replicas had missed that hold, and the third was absent too. The state lists such a write by its site and slot, without its value ([rule 4](holders.md#the-rules)).
  So the two replicas state nothing for the site, and the floor cannot fall at all, however small the hold. A `release`, or the return of a member that has the hold, ends the wait.
- **Not attempted:** listing the value too, so that the floor can fall to it. That changes the encodings of the state, the offers and the census, and `spec/quorums.pml`. An error in it would restore load, whereas the wait keeps it shed.
- **Test:** `unstored-hold-prevents-fall.yaml` in testdata/known. The checker still requires the fall, so a campaign can report this again.
