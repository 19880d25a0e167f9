# N571: a stall prolongs the output mismatch after a mass restart

SP4 is the same bug.

- **Scenario:** `narrow-quorum-behind-one-trunk`: 93 controllers, t = 27, and all but one zone on undeclared links of 64 kbit/s.
- **Symptom:** `output_mismatch_ms.longest` reaches 44 s. The checker reports nothing, because it compares only valid outputs.
- **Fix:** a disarmed controller [adopts a peer's newer output](../output-adoption.md). A model's review of the design proposed that.
- **Tests:** `TestStallProlongsNoMismatchBetweenOutputs`, `TestSitesAdoptAMissedRiseButNoStaleFallDuringAStall`, `repro/disks/stall_prolongs_output_mismatch.py`.
  `TestKnownIssueSitesWithoutAnOutputKeepTheirLoadDuringAStall` is an expected failure for [what is left](#what-is-left).

All figures are simulated. The next are on seeds 1 to 23 and the scenario's own. The bug is no regression:

| Commit | Runs over 5 s | Runs over 20 s | Longest |
|---|---|---|---|
| 1fb2fd03 | 19 | 10 | 89 s |
| bdb42379 | 20 | 6 | 47 s |
| dae08bd5 | 19 | 7 | 44 s |

## Why the outputs start to differ

The action delay is up to 15 slots here, so a slot is marked about 3 s before it is due. A process that restarts in that interval
does not apply the slot, and waits for a new certificate. The other controllers apply it when it is due. Two runs of dae08bd5 were traced:

| Seed | Marked | Restart | Result |
|---|---|---|---|
| 10 | Slot 166, at every healthy site before slot 169 | 27 sites lose power in slot 178, and one in slot 181 | 62 sites apply 996,765 kW in slot 181. The restarted ones show no output until slot 317 |
| 3 | Slot 24, at 92 sites in slot 27 | 81 sites are killed in slot 32, after failed syncs | 9 sites apply 903,128 kW in slot 37. The restarted ones show 718,329 kW. Only 49 sites apply a slot in slot 95 (not traced), and further faults follow. The outputs are equal from slot 219 |

The metric counts a site without an output as 0 kW. That does not explain seed 10: its equipment keeps the load from before the change, so it differs too.
A first guess, that the disks had lost an applied output (the limit of D9), was wrong for seed 10: no restarted site had applied the change.

## Why nothing repaired it

Only a certificate lets a restarted site apply a slot, and in seed 10 the first one after the restart is for slot 306. A decision takes 1 to 3 s, and few slots get one.
The roster alternates, with a stride of 2 and an action delay of 15 throughout:

| Decided slot | Roster |
|---|---|
| 194, 198, 202 | Initial, with the roles on the acceptors |
| 222 | The draft of slot 202 |
| 242, 254 | Initial |
| 286 | The draft of slot 254 |
| 298 | Initial |
| 302, 306 | The draft of slot 242 |

By the code, a draft's decision that arrives too late to end the stall leaves `HasRingFailed` true, so the next coordinators replace the draft before it has certified a slot.
That discards the recorded rates, and returns the roles to narrow links. `StateCollapsed` would set a stride of 4, but none of these rosters has it; the reason was not traced.

## Attempts

Each is a single change to dae08bd5, on the same seeds. None is committed.

| Change | Runs over 5 s | Runs over 20 s | Longest |
|---|---|---|---|
| `HasRingFailed` is false for 32 slots after `ObserveNewRoster` | 17 | 3 | 44 s |
| `presumesSlowLinks` holds in both halves of its period | 19 | 7 | 44 s |
| `GetStaleAge` adds twice the slots that the stride refuses | 17 | 5 | 46 s |

The first supports the analysis: seeds 5, 7, 9, 10 and 19 fall from between 21 and 44 s to at most 11.3 s. But seed 18 rises from 7.5 to 22.5 s, and the usual 7 to 9 s remain.
As written, it would also delay the recovery from a mass crash by up to 8 s after any change of the roster, on all links.

## Result

The longest mismatch of each run, on seeds 201 to 240, which played no part in the design. It counts a site without an output with the last one that it has shown.

| Build | Runs over 3 s | Longest |
|---|--:|--:|
| 55b1d67d | 15 | 52 s |
| With adoption | 4 | 10 s |
| With the [guard on falls](n750-adoption-restores-load.md), and other changes that redraw the runs | 3 | 46 s |

Between the sites that have an output, the longest mismatch of the last row is 2.3 s. Before that guard, campaign seed 5011825 falls from 20 to 6 s, and 6004383 from 11 to between 4 and 7 s.
Seed 6003007 had 37 s only because a site without an output counted as 0 kW; its equipment differs for 4 ms.

After the fixes of holds and replies, equipment differed for at most 1.5 s on 42 further seeds: 9110 to 9123, 9210 to 9223 and 9310 to 9323. None of the causes below was fixed in between.

## What is left

- **A site that starts without an output after the change was due** keeps its load until the stall ends. That explains the runs over 3 s above.
  Its equipment can have seen a later slot, and [no peer can exclude that](../output-adoption.md#a-controller-without-an-output).
- **Changes that follow each other faster than they spread.** One takes about 3 s to reach 785 sites from 4, so their mismatches join.
- **Breakers** follow only an armed site. With a generated feeder table, on seeds 201 to 212, the longest time from a change to its last operation
  has a median of 17 s and a maximum of 51 s. At 55b1d67d those are 15 s and 62 s.
- **A missed fall** is adopted only from a current peer, so the site keeps its load shed for the rest of a stall.
- Sites that all restart with different stored outputs (N521).
