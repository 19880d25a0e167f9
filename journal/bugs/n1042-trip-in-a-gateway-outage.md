# N1042 and N1043: a feeder counted as shed after a fault of its gateway

Found by a model tester of the feeders, on real processes. `55b1d67d` has both.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| N1042 | A feeder tripped while its gateway was down. At its next selection, 5 MW were off for an order of 10 MW, without a shortfall | An open position after an unread command was stranded, but the next selection took it as that command's result | The feeder counts as left open, so it is skipped until it has closed |
| N1043 | A Modbus gateway wrote position 0. For 30 s, 10 MW were off for 5 MW, or 0 MW after a crew's closing | The last position stayed in force, and overrode the meter | Position 0 withdraws the last position, like the load's value for none |

- **Cost (derived):** a feeder that an unacknowledged command has really opened is replaced at its next selection too. An open feeder without a meter is unverified from the first position 0 on.
- **Tests:** `TestFeederThatIsOpenAfterAnUnreadCommandIsSkippedAtItsNextSelection`, withdrawn_position_test.go, `TestPositionZeroWithdrawsTheLastPosition`. The tester's five cases pass on real processes.
