# BR8: late, missing or discarded positions shed far too much

Found by model testers of the feeders and of the field interfaces, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| Breakers slower than the timeout (N581) | Nothing trimmed their surplus | [BR7](br7-surplus-never-closes.md) |
| Meters without positions: 120 MW for 7 | Only a position confirmed | So does a measured load that falls to 2% of nominal |
| Idle masters beside a gateway | They took their share of the input rate | A reserve of 8 KiB covers the positions of 250 breakers |
| A removed point within a Modbus block | The whole write was refused | The readings of such points are ignored |

**Tests:** `TestLossOfTheLoadConfirmsABreakerWithoutAPosition`; in repro/feeders, `late_breakers_shed_too_much`, `no_positions_shed_twice_the_output`,
`idle_masters_delay_position_reports` and `removed_feeder_refuses_block_write`.

**Cost (derived):** a listener reads up to 13,000 instead of 12,000 bytes per second. A meter that fails to 0 just after a command confirms a closed breaker.

A late breaker equals a failed one at the timeout, so both are still replaced. Sharing the rate only among waiting connections was rejected: 32 masters just below the rate would never wait.
