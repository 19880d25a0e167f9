# Acknowledging every second steady slot

On an ordinary day nobody waits for a certificate, yet the acknowledgements were 1,024 of 2,653 datagrams per slot. They are still needed for the exact counts,
to notice crashes, and to keep the outputs armed.

| `quiet.yaml`, simulated, 300 slots, this change alone | Datagrams | kB | Depth 2, p99 | Slots counted exactly |
|---|--:|--:|--:|--:|
| Every slot | 2,653 | 163 | 994 ms | 100% |
| Every second steady slot, with the counts of both | 2,109 | 139 | 1,125 ms | 100% |

A first request is not steady, and is shed as before. After a crash in an unacknowledged slot it acts one slot later. A prototype showed that for 2 of 13 changes,
and for 7 with a round in every fourth slot, which would also need a longer time for `armed`.

Whether a slot is steady is not part of the voted value, so two heads can disagree. Putting it there would make coordinators with different marks propose different values.
Instead a controller joins a round that it skipped as soon as it is polled, and the earlier slot's total is published only if every counted controller stated its part.
