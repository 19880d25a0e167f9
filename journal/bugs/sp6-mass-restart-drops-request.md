# SP6: a valid output falls beside a standing request while 17 sites restart

- **Found by:** the fault campaign, seed 5009327. A model tester traced it, and reproduced it on 72 real processes.
- **Symptom:** the highest of many new requests becomes the valid output of 90,000 kW. The site's next offers are lost, and the output falls to 1,068 kW for up to 1.75 s.
- **Cause:** while 16 sites are starting, `updateBounds` [defers a raise of all sites](../inherited-rounding.md), and discarded every raise of the slot for that.
  The highest hold still raised the floor, and the next slot lowered the floor to the bounds.
- **Fix:** the raises of the sites whose holds raise the floor are kept, overdue ones included. They are at most twice the confirmation count, and each has a hold.
- **Tests:** `repro/holds/mass_restart_drops_shed_request.py`.
- **Cost:** those sites' bounds in the slot's value, derived.
