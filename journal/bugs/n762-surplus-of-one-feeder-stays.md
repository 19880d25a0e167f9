# N762: a surplus of one feeder never closed

Found by a model tester of the feeders, on real processes. After a late breaker, 24 MW stayed off for an order of 16 MW.

**Cause:** a lasting surplus had to cover 150% of the oldest feeder's load. That margin is the hysteresis against a fluctuating output,
but it also applied to a constant one.

**Fix:** after 16 s of a constant output, the first feeder counts with its reported load. Each coordinator measures that time from the
decisions that it has observed, so the state has no new field.

**Tests:** decide_test.go; repro/feeders/surplus_of_one_feeder_never_closes.py.

**Cost (derived):** a small rise after such a closing opens another feeder.

Omitting the margin for every lasting surplus was rejected: an output that fluctuates around a sum of feeders would cycle a breaker every 16 s.
