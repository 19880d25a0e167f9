# N87: a minority's offset fenced a clock within the tolerance

- **Found by** a model tester of leases, clocks and storage. It came with the [rule of distinct clocks](acceptor-counts-its-clock-twice.md), and was never released.
- **Symptom:** on fast links, 5 of 11 acceptors were 11 ms ahead and the others exact. A site that was 9 ms behind stayed fenced.
- **Cause:** an acceptor ended its read at the first majority that verified its own clock. Members that it had not asked counted against its dependents.
- **Fix:** it reads on while its samples prove that no majority of them agrees, and the fuller frame replaces that of the same read. If a majority agrees, every other majority has one of its clocks, so more samples would not help.
- **Tests:** `TestMinorityOffsetFencesNoDependentWithinTheToleranceOfAMajority`; repro/clocks/minority_offset_fences_tolerated_clock.py.
- **Cost,** by the code: where the acceptors' clocks differ by more than a round trip, a read takes up to twice the probes. It lasts until its timeout if a member is down.

A flag in a contested dependent's probe would save those probes, but leave that site fenced until the next read.
