# N782: a late feeder without position contacts counted with its old load

Found by a model tester of the feeders, on real processes. 6 MW were off for an order of 12, and `fleet` said 15.

**Cause:** only a closed position let a new load replace the latch. Since [BR8](br8-late-positions-shed-too-much.md), the loss of the load confirms such a feeder, with the latch of its selection.

**Fix:** without any position, a load above 2% of nominal stands for a closed breaker.

**Tests:** `TestLoadWithoutAnyPositionReplacesTheLatchOfALateBreaker`; repro/feeders/late_feeder_without_position_keeps_old_load.py.

**Cost (derived):** if such a meter falls gradually after a late opening, the feeder counts with too little load, and more is shed.
