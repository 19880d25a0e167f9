# AV5: outputs lapse with t dead on busy hosts (partly fixed)

All parts were found by model developers in the simulator, and all figures are simulated. The scenario kills 15 of 31 acceptors on an undeclared 128 kbit/s, with `host_delay_ms: 100`.

## Lapses after the return to service (partly fixed)

- **Symptom:** long after the crash, all survivors were disarmed for seconds. [CI3](ci3-slow-return-after-t-crashes.md) has the earlier causes.
- **Cause:** in all six inspected runs, the stride had returned to 1 before the lapse, as an attempt without headroom. Each decision needs every survivor,
  so one late vote delayed its instance, and nothing drained the backlog before it became a stall.
- **Fix:** no such attempt is made while the draft lists a bare quorum, and the certifier's host delay is 20 ms or more. The stride still falls if that leaves 125 ms of headroom, or once an acceptor returns.
- **Cost:** such a cluster refuses every second slot until then: 102 of 240 slots instead of 64. The median action time stayed at about 2.1 s.
- **Test:** `TestBareQuorumStaysArmedOnBusyHosts`. It checks the last 40 s of each run that has returned to service by then.

| Rule | Invalid or disarmed in the last 3 s, of 150 runs | [A late request](n1091-late-request-under-a-stride.md) |
|---|--:|--:|
| None | 13 | 3 |
| No attempt with a bare quorum on a saturated host | 7 | 2 |
| **No attempt with a bare quorum** | 0 | 2 |

In the last 40 s of longer runs, the recovery check failed in 20 of 60 runs before. With this fix and that of N1091 it fails in 1 of 100, which is the next part.

**N1124:** the fix at first applied on idle hosts too. A model tester showed on real processes that one overload then left a stride on healthy links of 40 ms, for as long as an acceptor was in maintenance.
With the condition on the host delay, that stride ends after 15 s, and the recovery check still fails in 1 of 100 simulated runs. The test is `TestStrideEndsWithABareQuorumOnIdleHosts`.

**Still open:** a model-labelled review checked the slots between the return and those 40 s. In 2 of 120 runs, all 16 survivors were disarmed again after 4 s or more of service:
for 2.75 s with seed 82, and for 4 s and 2.5 s with seed 94. The cause is not traced. `TestKnownIssueBareQuorumIsDisarmedAgainAfterItsReturn` is the expected failure.

## A late return to service (open)

The first 4 s of armed outputs begin over 20 s after the crash in 16 of 60 runs, and after 40 s at worst. Before the fix, it was 12 of 60, and 34 s; that difference is not significant.
In the run of 40 s, most slots of the first 30 s were left to recovery. That is not traced, and the attempts are those of CI3.
`TestKnownIssueBareQuorumReturnsLateOnBusyHosts` is the expected failure.

## A request that is shed late after mass restarts on narrow links

This was reported for about 2% of the runs, and did not repeat. The report names no scenario, but its rate and symptom are those of
[N821](n821-dead-relays-among-slow-links.md), which is fixed. That scenario passed with 32 of 32 seeds. A restart of all 31 controllers on undeclared 64 kbit/s passed with 90 of 90.
At a rate of 2%, so many passes have a probability of 9%.
