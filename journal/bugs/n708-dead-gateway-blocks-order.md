# N708: one dead gateway stopped an order, and its return shed 140 MW for 15

Found by a model tester of the gateways, on real processes. One site had 160 MW of priority 1, and its gateway was down.

**Cause:** its feeders timed out, but counted toward the window's limit, and kept their `open`. The limit is the only bound for breakers
that open without a report, and the site could not tell those from breakers that had never got the command.

**Fix:** HTTP, Modbus and IEC 104 tell the site each command that they pass on. An `open` that has timed out unread is withdrawn, and its
feeder is skipped, once others cover the output or the point has been unread for 10 s. It is retried in a full window after the next read.

**Tests:** delivery_test.go in `allocation`, and one test for each interface; repro/feeders/one_dead_gateway_blocks_order.py.

**Cost (derived):** one more engine call for each poll of the commands. A gateway that returns during an event leaves its feeders on, so later
priorities stay off in their place. The same holds for one that polls less often than the breaker timeout, once others have replaced it.

## Rejected options

- **Exempt timed-out feeders from the limit.** If all gateways were down, their return would open the fleet.
- **Withdraw at every timeout.** If all gateways reconnect for a few seconds, the window would pass the early priorities.
- **Count only the reads of clients that may report.** Equipment that only reads would look dead, and open the fleet. So a display that
  polls a dead gateway's commands still lets its feeders count toward the limit: the site gets the same requests from working equipment without reports.
