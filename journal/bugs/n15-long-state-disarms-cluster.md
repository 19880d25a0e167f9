# N15: blocks and unblocks made the state too long for narrow links

- **Found by** a model tester of the core.
- **Symptom:** after 32 blocks and unblocks, 40 controllers on 96 kbit/s had mostly invalid outputs, and commands failed.
- **Cause:** every vote carries the state, which took 3 bytes for each unblock. A slot then took longer than 250 ms, and the backlog grew. [Skipped slots](../skipped-slots.md) only softened that.
- **Fix:** the blocked, unblocked and waived sites have exponential Golomb codes where that is shorter. A leading zero byte, which no earlier list has, marks that form, so stored states need no migration. The longest state now fits without shortening the age of an unblock.
- **Tests:** `TestStateStaysShortWhileTheMostSitesAreBlockedAndUnblocked`, in which the longest state falls from 101 to 33 bytes; repro/links/large_state_disarms_cluster.py.
- **Cost:** a second form of three lists.

| Valid outputs, simulated with one seed | Before | After |
|---|--:|--:|
| No command | 99.8% | 99.8% |
| 32 sites in ascending order | 91.4% | 99.8% |
| 32 sites in random order | 88.7% | 99.8% |

The script passed in 6 of 6 single runs, with at least 97.9% of the reads valid. Of three that shared three cores, one failed with 81%. Those links stay near their limit:
up to 6 of 64 commands failed in a single run, and the last proposal mostly acted without a reply in time.

Sites that are scattered over a large cluster, or unblocked days apart and still absent, compress less. That was not measured.

Forgetting an unblock sooner than after a minute would not help for absent sites. One slot for several unblocks would end requests from after the earlier ones, as in [N13](n13-late-block-deletes-proposal.md).

## Busy hosts

Simulated, the script's commands leave the outputs always valid on 20 runs, half of them with repeated pauses of 120 ms. With up to 50 ms of extra delay on 60% of the datagrams, the slots fall behind at any length of the state.
The outputs are then valid for 97% of the time, with or without the fix of [N149](n149-withholding-after-overload.md).
On real processes on a heavily loaded host, three single runs had 89%, 80% and 100% of valid reads. Two runs that shared two cores with a third measured delays of up to 142 ms, on links of 3 ms.
So the host's delay is the likely cause.

[Deltas](../state-deltas.md) have since replaced the Golomb codes, and a census deletes an unblock after 4 s. In three real runs on a saturated host, all 589 reads were valid, and 1 of 192 commands failed.
