# Tests of real processes on a starved host

Model developers saw two tests fail on an overloaded machine.

`TestAddressPolicyAndNamesFollowTheEpoch` lacked a proposer's name. The lookup of a slot's epoch was suspected, wrongly. The test assumed that the slot of a valid output has a proposer, but a refused slot leaves a valid output too.
Pausing the only proposer for 240 ms across a slot boundary gave the same message in 3 of 3 runs. The test now samples an output whose slot is decided, with the same assertions, and passed 3 of 3 runs with that pause.

`TestKeyRotationMissesNoSlotWhileAControllerIsDown` had two refused slots in each of two runs. In one, leases expired about once a second before any fault or key change. In the other, they expired in the same second as in the cluster of an unrelated test.
Late rounds may refuse a slot, and the test needs timely ones. It is unchanged. `.ci/run` now runs the packages with wall-clock deadlines before the simulations, which occupy every core, and no longer beside them.
That costs the overlap of the two groups. A plain `go test ./...` still mixes them.

Accepting some refused slots would hide the fault that the test looks for. A higher priority for the controllers needs root.

## One disk for hundreds of controllers

With 16 scripts in parallel, about 200 controllers synced to one disk, and acceptors were flagged as slow every few seconds. That was a fault that no script had asked for.
It exposed [S16](bugs/s16-mass-outage-not-counted-out.md), which now has tests of its own. `.ci/run` puts the scripts' data directories on a tmpfs; those that test disks mount their own file systems.
Running `repro/run` with `TMPDIR` on a busy disk remains a good search for bugs.

## Set-ups that needed a given slot to be decided

After [N155](bugs/n155-vote-retirement-delays-offers.md), one more script failed its set-up on a refused slot, once in eight runs on a loaded host. A late host may cause that.
Six scripts now look for as many decided slots as before, instead of requiring particular ones. Their checks are unchanged, and the five that show a bug of bdbd3e2 still do.

## A status that counted unsent datagrams

`TestUsageCountsEveryDatagramAndSurvivesRestart` once found 210 bytes in `usage` and 304 in the counters. By reading, a status call that overtakes a late event loop starts the slot itself, and
read the counters before it sent that slot's datagrams. It now sends them first. `TestStatusThatStartsASlotCountsOnlySentDatagrams` pauses the loop to force that order, and fails without the fix.
