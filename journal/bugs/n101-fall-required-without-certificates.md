# N101: the checker required a fall that no coordinator could propose

- **Found by:** the fault campaign, seed 14000487: too much load was shed for 7 slots after a partition.
- **Cause:** two of nine controllers could receive and not send, and t was 0. Only they had all acknowledgements, so they marked and applied the slots, while the other seven were disarmed.
  The checker counted those marks toward the 3L+6 slots of a fall. But the certificates, and the falls that the two proposed, never left their zone.
  With a partition of 30 s, it required the fall in the middle of it, from controllers that had heard nothing of two sites. That would let silence restore load.
- **Wrong guess:** that the engine delayed the fall. Its first step came two slots after the repair, down to the highest setpoint since the previous census, and its last step one action delay later.
- **Fix:** in the checker only. A slot does not count toward the deadline of a fall if a listed controller has a fault and most listed ones are disarmed. The deadlines of rises are unchanged.
- **Tests:** `TestFallIsRequiredUnlessAFaultDisarmsMostControllers`; `certificates-behind-a-one-way-partition.yaml` in testdata/campaign. The seed's scenario failed with 6 of 21 seeds, and now with none.
- **Cost:** while a fault disarms most controllers, the checker does not notice a late fall.
