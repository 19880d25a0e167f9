# Review of the tests that the fixes after 55b1d67d replaced

Each verdict is model-labelled, by a model that did not write the change.

| Test or check | Why the old one was wrong | Verdict |
|---|---|---|
| The audit's `output-kept`, `output-depth`, `status-fields` and `status-events` | They forbade any adoption of a peer's output | Accepted. The order of reads is checked more strictly |
| `TestKnownIssueStallProlongsOutputMismatch`, now a regular test and a narrower expected failure | It counted a site without an output as 0 kW | Accepted; 7 of 20 seeds fail without adoption. It runs without the recovery audit, whose failures are in the known issues |
| `isTimely` in the output specification | It judged a mark by another slot's longer action delay | Accepted by reading. Looser only just after a fall of the delay |
| The simulator's slot of a delayed send | It booked the send to an earlier slot | Accepted by reading |
| The case "next slot" of the restamp test | It required the bug | Accepted |
| The expected failure of S21 searches 8 seeds | It depended on one draw | Accepted |
| The set-up of full_disk_never_prunes.py and pruned_slots_read_pending.py | It used SP9 to delete history | Accepted; both fail on a mutant |
| Old disks in the harness, the lab and the audit | Deleting `birth` now makes a recognized copy | Accepted; the fault is still unrecognized |
| `TestSitesOneStepApartInAReplacementAcceptEachOther`, and the list of lost files | They pinned AV1, and lacked `birth` | Accepted |
| `TestOnlyTheControllersOwnRefusalIsADefiniteFailure` | A refusal now needs the controller's instance | It had lost one case, which is restored |
| `TestUpdatedFeederTableKeepsPoints` | Its input is now refused | Slightly weaker; another test covers the difference |
| exempted_feeder_stays_open_after_disk_loss.py | It required a command on a guess | As strict for the stranded load |
| The allocation's simulation, `isSurplusLasting` and `sumOffKilowatts` | They forbade every trim at a constant output | Accepted; the last two are looser than needed |
| The tests of restarts with open feeders, of left-open feeders and of lasting surpluses | They pinned BR4, N761 and N762 | Accepted |
| going_back_restores_late_rise.py and going_back_rejects_usual_flags.py | They followed the old steps | Accepted |

## Objections that stand

- going_back_ends_maintenance.py is weaker: it no longer compares the site's share, which the new steps lose.
- No test fails without the lab checker's rule against an adopted fall from before the equipment's slot.
