# N894: an output of 829 MW where the specification allowed 0 (open)

Found by the campaign with feeders, seed 700666, in 1 of about 5,000 simulated runs. It needs no feeders.

It follows the removal and replacement of acceptors, two restarts of one controller with an old disk, wrong keys and a power loss.
It is not traced. The product or the specification can be wrong.

**Test:** `output-stays-after-old-disks-in-a-committee-change.yaml`, an expected failure in `internal/lab/acceptance/testdata/known`.
