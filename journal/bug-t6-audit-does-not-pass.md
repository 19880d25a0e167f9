# T6: the audit does not pass (partly fixed)

- **Found by** a model's review of the evidence.
- **Symptom:** on 1,000 processes, one count differed from the kernel's, and two slots failed timing checks. CI did not run the audit.
- **Fix:** the count was [R2](bug-r2-deferred-datagrams-miscounted.md). The upgrade tests are in CI, but the audit is not.
- **Cost:** none.
- **Test:** `scripts/audit.sh --omit-round-checks`.

## What is left

With eight clusters on 11 busy cores, both of two runs failed one or three slots in those checks (`highest`, `counts-present`, `deadline`) at a measured host lag of 7 to 9 ms. The audit excuses them from 10 ms.
It measures its own timers, and a round crosses several processes, so lag may explain them; none was traced to its end. They occur by chance, so they have no expected failure.

`repair-time` failed twice, at 2.05 and 2.38 s; the second time a restarted site was late to become live, under 72 ms of lag. That step took 0.83 to 1.32 s in 30 further runs.

CI's random campaign still has at most 40 controllers. Larger clusters run there only as fixed scenarios.

The small audit was added to CI without those eight checks, and taken out again. On an idle host, at 1.8 ms of lag, `restart-time` failed in `corrupt-disks` for three sites; the one that the report names was live after 2.015 s.
That is a real miss of the 2 s, and is not traced. One thing to check is whether an earlier step had left the action delay raised.

| Option | Why not |
|---|---|
| Add 10 ms to the measured lag | The eight checks were then reported as run, but could not fail |
| Keep them in CI | A chance failure would block every change |

## On 1,000 processes

At 6001e02, one run of all steps with seed 7301 on an idle host **failed**. It found no wrong decision, mark, count or output.

| Step | Failure |
|---|---|
| `minority-vote` | The first current decision came 4.4 s after the repair, at 5.5 ms of host lag. The slots in between closed after 15 s. Not traced |
| `kill-cluster-partial` | 12 sites missed the limit of 2 s; the one that the report names was live after 2.07 s |
| Six other steps | 19 slots lacked complete counts, mostly during host lag |

The remaining failures were timing checks during host lag.
