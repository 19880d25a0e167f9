# New sites asked each other for earlier epochs

- **Found by** `TestRandomChangesAndFaults`, seed 1.
- **Symptom:** six of eight new sites lacked up to 3 of 10 epochs after 8 s.
- **Cause:** each epoch was first asked of a random idle peer. Most of those were new too, and each miss cost a timeout.
- **Fix:** the peer that has served one earlier epoch is asked for the next.
- **Tests:** the same.
- **Cost:** none.
