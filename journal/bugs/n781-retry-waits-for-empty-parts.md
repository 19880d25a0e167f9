# N781: the only available feeder waited 77 s during a small shortfall

Found by a model tester of the fix of [N764](n764-available-feeder-waits.md), on real processes, with a shortfall of 200 kW and feeders of 8 MW.

**Cause:** the retryable load was divided into parts of the shortfall, so most parts of 4 s had no feeder.

**Fix:** a part is at least as large as the feeder.

**Tests:** `TestRetryHasNoMorePartsThanRetryableFeeders`; repro/feeders/available_feeder_waits_during_small_shortfall.py.

**Cost (derived):** large feeders are retried earlier than small ones.
