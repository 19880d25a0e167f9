# OU7: after an upgrade with a dead site, a new request is never shed

- **Found by:** a model tester of the documented limits, on real processes.
- **Symptom:** the converted state had an unapplied rise to 50,000 kW whose request had expired. With one site down, a relay's 30,000 kW was not shed, and the cluster stayed disarmed.
- **Cause:** only a census of every site refutes such a rise, and the whole state stayed suspended while the floor exceeded the demand.
- **Fix:** any demand above the applied output ends the suspension, at that demand. The rest of the rise is shed only if a disk later shows that its hold stands.
- **Rejected:** shedding the whole rise, whose request has probably ended. Also raising the output if the dead site returns and has applied it: an absent site always goes to the others' output.
- **Cost:** if only absent sites had applied the rise, a restoration policy does not keep it.
- **Tests:** `TestUnverifiedRiseIsShedOnlyIfItWasAppliedOrItsHoldStands`, two of whose cases had required the wait; `repro/upgrade/upgrade_with_dead_site_stays_disarmed.py`.
