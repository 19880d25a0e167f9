# Review of the known issues that were closed after eed5076b

This review is model-labelled, by a model that wrote none of the fixes. It read the changes of the tests, the checker, the specification and the proofs. It repeated no campaign.

## Objections

| ID | Finding | Result |
|---|---|---|
| N501 | With many holders the bug had become a limit, without a proof. In the test grid, an ended request was still shed with 50 scattered holders among 400 sites, and with 120 of 200 | Fixed since. Both cases pass unchanged, as do six variants |
| N12 | The fix brings back N291 on Linux before 6.15, and only a note said so. On a real socket with that kernel's backoff, a new command had not run after 2 s. With the capped backoff it had | N291 is a known issue |
| D4 | A regular test expected 20 of 806 decidable disk states to stay `pending`. Closing them needs a new safety rule about adopted copies | A known issue again |
| N509 | The two runs do not force the wait: the restored epoch already accepts the old key, so that key could sign its successor | Now a limit of this implementation, without a proof |
| N72 | The replacement test passed without the fix, and no test covered the engine's new refusal | The refusal has a test |
| N522 | Its row had dropped the original symptom, although 3 of 7 runs with 200 sites still fail to recover | Listed again. No test covers that size |
| N523 | The regression test tolerated a late return in every run | The original run must pass every check. A rarer case stays listed |

## Accepted

| ID | Verdict |
|---|---|
| D4's proof | It holds, but only for reports after one exchange of votes, as the guarantees say. The original failing scenario is unchanged |
| N503, N505, N520 | The cause is gone, and the specification is stricter. Its new allowance for over four sources at one site matches the documented rounding |
| N305 | The cause is gone. A `chown` of a stopped controller's vote files now counts as a restore, which the changelog lacked |
| N521, N541 | Same scenarios and seeds, and a stricter limit for N521. We could not refute the proof. Outputs still differ for up to 1.75 s, and 9.5 s in the overload; the test compares only live controllers |
| N506 | Its script expects 1,000 kW instead of 0, which the docs already required at eed5076b |
| N504 | Fixed for `resume`. After an upgrade, the unlimited bounds remain until the documented `release --absent` |
| N530 | The wrong output became a wait: with a dead site, the cluster can stay disarmed until that command |

The specification was widened in three more places: for a step of the previous policy's size, for a rise to a suspended output below an earlier applied one,
and for a removed site's value that rounding has given to others. The first two admit no output below the decided one, and the third ends with the next census.

The journal says that the wait of a release does not cover a clock offset that an unrecorded delay hides. We tried offsets of 0.3 to 1.2 s on nine engines, and no proposal outlasted the release.

## The fault scripts

In a random sample of 15 scripts that moved to the shared harness, each kept its steps, sleeps, assertions and verdict. No script was deleted, and only those of fixed bugs lost their expected failure.
