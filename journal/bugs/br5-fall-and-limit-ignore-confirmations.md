# BR5: a fall closed the confirmed feeders, and a light priority stopped an order

Found by a model tester of the feeders, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| 0 MW were off for 16 MW after a fall | The trim counted pending load | It counts only off load |
| An order stopped at 9 of 30 MW | The window's limit used the estimate of feeders that were confirmed at 5% of it | A site reports the unused part of a feeder below half its estimate as skipped, unless the load factor is at its minimum |

**Tests:** `fall_closes_before_replacements_open` and `lightly_loaded_priority_blocks_order` in repro/feeders; the invariants of simulation_test.go.

**Cost (derived):** a fall waits for confirmations. Meters of one priority that show 5% of the true load now open all of it; they equal a light load.

Limiting by reported load alone would let meters that all read low open the fleet.

A dead gateway stopped an order at the same limit: [N708](n708-dead-gateway-blocks-order.md).
