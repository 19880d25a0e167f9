# N1045: a cut-off site never withdrew an unread `open`

- **Found by** a model tester, on real processes. A site lost its peers and its gateway just after a command to open. Others replaced the feeder, and the order was released.
  15 s later the gateway returned, read the command, and opened the breaker at an output of 0 kW.
- **Cause:** only an applied slot withdrew unread commands, and a site that is cut off, unlisted or disarmed applies none.
- **Fix:** after a breaker timeout without an applied slot, the start of each slot applies the same rule, with the output of the newest known decision.
- **Option:** a withdrawal at the breaker timeout, without the 10 s. A cut-off site cannot tell its own cut from a stall of the cluster, in which nobody replaces the feeder.
  So a gateway that returns within 10 s still opens the breaker at a site that gets no decisions.
- **Cost (derived):** no message or format. After a stall of the cluster, a feeder whose gateway was silent for 10 s is skipped, as it is without a stall.
- **Tests:** `TestSiteWithoutDecisionsWithdrawsAnOpenThatIsUnreadFor10Seconds`, `TestUnlistedSiteWithdrawsAnUnreadOpenAfterARelease`.
