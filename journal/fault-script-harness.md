# One harness for the fault scripts

**Problem.** Each model tester copied a harness and edited it. The 341 scripts in repro/ had ten harnesses and two subclasses, with six copies of the clock patch.
One method name could mean three things: the second argument of `start_nodes` was a file, flags or a clock offset, and `read_output` used Modbus or HTTP.

**Differences that the scripts depend on,** from a comparison of the copies:

| Earlier directories | Listeners | Outputs read from | HTTP timeout | Other defaults | Now |
|---|---|---|---|---|---|
| history, known, operator, requests | Modbus | Modbus | 8 s | | `MODBUS_OUTPUTS` |
| scale | Modbus | Modbus | 8 s | 60 s for outputs, `GOMAXPROCS=1` | `create_large_cluster` |
| clients | Modbus, IEC 104 | Modbus | 12 s | | `ALL_PROTOCOLS` |
| changes, leads | Modbus | `/v1/output` | 8 s, 2 s for reads | One zone per site, proposals of 100,000 slots, 2 s for Modbus | `HTTP_OUTPUTS`, and arguments in the scripts |
| consensus | None | `/v1/status` | 8 s | Follows status 307 | `HTTP_ONLY` |
| knowledge | None | `/v1/status` | 2 s | Waits 30 s, polls every 0.1 s | `HTTP_ONLY_SHORT_TIMEOUT` |

**Options.**

- One set of defaults is the simplest, but changes the tests: zones choose the replicas and the committee, and a timeout decides whether a slow write counts as confirmed. Not tried.
- A subclass for each earlier directory needs no edits of scripts, but keeps ten interfaces. Not tried.
- Chosen: one interface, with those differences as values. A throwaway program rewrote the calls. The numbers and the sequence of sleeps in each script were compared before and after.

**Differences that were removed.** A partition is one nftables transaction; most copies used one per direction. Every CLI timeout raises an exception, which the two scripts that expect one catch.
A reply that is not JSON, or status 410 in `read_outcomes`, is a set-up failure everywhere. A poll of `wait_for_output` ends at the first controller that differs.
All scripts have the same ports and directory layout, and a mount namespace. The link model lost its jitter, duplication, MTU and packet log, which no script used.

**Measured, on real processes.**

| Check | Result |
|---|---|
| The 349 cases that CI runs, 14 to 16 at a time on 4 cores | 348 as expected |
| The other one, `t_dead_fences_cluster`, in six pairs of simultaneous runs on a busy host. It requires 90% | Earlier harness: 90, 100, 100, 100, 83, 97%. This one: 100, 63, 93, 100, 93, 93%. The cause was not traced |
| 37 scripts from nine of the harnesses, against bdbd3e2 or 1fb2fd03 | The same verdicts before and after: 36 show their bug, and one passes |
| Pairs of scripts that share six lines, or their shape | 82 before, 16 after |

**Not changed.** The scripts have no type annotations, and CI does not check their types. One run of `mypy --check-untyped-defs` on them found four wrong rewrites among about 20 harmless complaints.
The remaining pairs are short sequences of steps, which are easier to read in the script than behind a name.
