# N894: a removed site's load stayed shed for three more slots

**Found by** the simulated campaign, seed 700666, in 1 of about 5,000 runs: 829 MW were shed where the specification allowed 0.

- **Cause:** after a lowering, the floor waits for that slot's census. A new epoch discards the census, but the floor still waited for its slot, here under an action delay of 8 slots.
  So the removal of a holder in that time did not act at once. By reading, neither did a block. The old disks and wrong keys of the scenario only delayed the change until then.
- **Fix:** a new epoch and a block end the wait.
- **Option:** allowing the delay in the specification would have weakened the promise that a hold ends with its site's block or removal.
- **Cost:** an unconfirmed hold whose offers are lost in those slots is shed again only afterwards, as at any block or removal.
- **Tests:** `TestBlockEndsTheWaitOfAKeptFloor`, and `removal-follows-a-lowering.yaml` in internal/lab/acceptance/testdata/campaign, with its seed unchanged.
