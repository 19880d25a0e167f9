# FL2: a meter's offset becomes the pre-trip load

- **Found by** the [feeder campaign](../feeder-campaign.md), in simulated runs (seeds 70426, 98130, 102966 and 103253).
- **Cause:** a breaker closes and is selected again before its lagging meter has shown the load. The reading at the command is then the offset of the open feeder.
  The rule for a meter's lag needs an earlier pre-trip load, which a tripped feeder lacks. `6239a2c1` lets a later load replace only an offset within 2% of nominal.
  Seed 98130 has an offset of 1.3%, and a closing just after a restart; why that rule misses it is not traced.
- **Effect:** the feeder counts with its offset for the whole order, and others shed the difference again. In the test, 4.9 MW count while at least 39.6 MW are off.
- **Not attempted:** using the estimate for a feeder that has closed within the last 3 s.
- **Test:** `known/offset-after-a-closing.yaml`.
