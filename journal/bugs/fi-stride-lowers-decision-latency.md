# The results counted the slots that a stride refuses as fast decisions

- **Found by** `TestSlowerAndSharedCoresDelayDecisions`, once its overloaded run kept a stride for most of its slots.
- **Symptom:** the median of `decision_ms` was 23 ms, although no instance took under 70 ms.
- **Cause:** a slot between two instances is refused at its start, without a datagram, and counted as a sample.
- **Fix:** the percentiles of `decision_ms` omit those slots, also for each link class. `stride_refused_slots` and `on_time_fraction` count them as before.
- **Test:** the same.

**Cost:** none. The medians of runs with a stride are higher than in earlier results.
