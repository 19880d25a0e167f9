# N164: a zone without a quorum stayed fenced behind an undeclared delay

- **Found by** the campaign, seed 77001520. All runs here are simulated.
- **Symptom:** two zones are 80 ms apart, undeclared. 2 of 8 sites stayed fenced to the end of the run, with frames of 93 ms against a bound of 51 ms.
- **Cause:** one zone held a quorum, so the rounds succeeded. The link meters of the other zone then did not separate the zones, and their timely round trips within the zone erased the measured delay.
  So the roster lacked it, and the sites were fenced when their old frames expired. Wrong guess: the restarts. It also happens without any.
- **Fix:** the meter also separates the zones while the newest clock reading is wider than the declared links explain. Renewals begin long before a frame expires, so the roster has the delay in time.
- **Not chosen:** extra pulls from other zones in that state changed none of 17 runs.
- **Measured:** without the restarts, outputs were valid for under 99% of the time in 6 of 20 seeds before, and in none after.
- **Cost:** after a reading that a queue has widened, the queues of other zones' peers can count against the own link, until the next reading.
- **Tests:** `TestMeterFindsADelayToOtherZonesAfterAWideClockReading`, and the scenario `restarts-behind-a-zone-delay`.
