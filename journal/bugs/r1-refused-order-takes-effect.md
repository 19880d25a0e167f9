# R1: an order got 409 although it took effect

- **Found by:** model testers of requests, of clients and of histories.
- **Symptom:** a short order ended the standing one, or shed load at every other site, and its reply said that it does not take effect.
- **Cause:** `waitForOrder` returned `ErrCommandExpired` if the first output from the order's slot on was lower. Steady slots are skipped, and so are those that the origin misses.
- **Fix:** a decided order gets 200 if the output was that high at any time since the decision, and else 504, with a message that says what it has changed.
- **Tests:** `TestShortOrderThatEndsThePreviousOneIsNotRefused`; both `refused_order_takes_effect` and `commands/order_refused_but_applied` in repro/.
- **Cost:** none.
