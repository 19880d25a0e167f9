# FI8: a mass loss in steady slots disarmed the others after 2 s instead of 1.75 s

- **Found by** a model tester that followed up a lead: 1.91 to 2.2 s, in 18 of 24 cuts directly after a round of acknowledgements.
- **Cause:** the age of a certificate omitted two of the three slots without a round. The failed round also raises the action delay to 2 for two slots, which added a third.
- **Fix:** for the armed flag, the age omits one slot, and none while the action delay exceeds that of the anchor. Suspension and the choice of steady slots are unchanged, so no datagram differs.
- **Failed attempt:** omitting one slot in every case gave 1.73 s, but only because the action delay fell again 20 ms before the limit.
- **Measured:** at most 1.71 s in 18 cuts, on real processes.
- **Cost:** a late round disarms a slot sooner. Simulated, two seeds each, with a crash every 5 to 10 s:

| Cluster | Valid before | After |
|---|---|---|
| 60 sites, reference link | 99.996, 99.913% | The same |
| 7 sites, reference link | 99.987, 99.971% | The same |
| 7 sites, 10 ms and 1% loss, relays crash | 99.78, 99.70% | 99.73, 99.63% |
| The same, also with crashed coordinators and pauses of 300 ms | 99.48, 99.43% | 99.26, 99.28% |

- **Test:** repro/links/mass_loss_disarms_late.py.
