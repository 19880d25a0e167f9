# N1042 and N1043: a feeder counted as shed after a fault of its gateway

Found by a model tester of the feeders, on real processes. `55b1d67d` has both.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| N1042 | A feeder tripped while its gateway was down. At its next selection, 5 MW were off for an order of 10 MW, without a shortfall | An open position after an unread command was stranded, but the next selection took it as that command's result | The feeder counts as left open, so it is skipped until it has closed |
| N1043 | A Modbus gateway wrote position 0. For 30 s, 10 MW were off for 5 MW, or 0 MW after a crew's closing | The last position stayed in force, and overrode the meter | Position 0 withdraws the last position, like the load's value for none |

- **Cost (derived):** a feeder that an unacknowledged command has really opened is replaced at its next selection too. An open feeder without a meter is unverified from the first position 0 on.
- **Tests:** `TestFeederThatIsOpenAfterAnUnreadCommandIsSkippedAtItsNextSelection`, withdrawn_position_test.go, `TestPositionZeroWithdrawsTheLastPosition`. The tester's five cases pass on real processes.

## N1140: a regression from the fix of N1043

- **Found by** a model tester of that fix, on real processes. A gateway wrote position 0 while a breaker travelled, and the open feeder's meter read 10 kW. An order of 10 MW during the closing took 20 MW off, in 4 of 4 runs.
- **Cause:** without a position, an unrestored feeder kept its latch only at a load of exactly 0. So the meter's offset became its pre-trip load.
- **Fix:** it keeps the latch at any load within the offset of 2%. That also covers a feeder that never has a position.
- **Tests:** `TestOrderDuringAClosingKeepsTheLatchDespiteAMeterOffset`, repro/feeders/order_during_closing_latches_meter_offset.py.

## N1142: the same with an offset above 2% (partly fixed)

- **Found by** a model tester of the fix for N1140, on real processes. With 150 kW on an open feeder of 5,000 kW, 20 MW were off for 10 MW in 3 of 3 runs.
- **Cause:** without a position, such a load shows a closed breaker.
- **Fix:** within the breaker timeout after `close`, position 0 does not withdraw an open position if the load is above 2% and unchanged. The tester's script passed in 3 of 3 runs, one of them with a meter lag of 1 s.
- **Cost (derived):** if such a breaker closes without a position or a change of its load, it counts as open until a reading after that timeout.
- **Test:** `TestOnlyAChangedLoadReplacesTheLatchDuringAClosing`.
- **Still open:** a meter that lags behind a closed position, and has such an offset, gave the same figures in 1 run. `55b1d67d` passed that run.
  The offset replaces the latch, because only a load within 2% counts as a lag. No fix was attempted. `TestKnownIssueLaggingMeterWithALargeOffsetReplacesTheLatch` is the expected failure.
