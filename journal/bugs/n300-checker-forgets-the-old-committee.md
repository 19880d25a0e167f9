# N300: the checker requires decisions while a handover lacks the old committee

- **Found by** the campaign aimed at a replica group, seed 83001728. Seeds 1 to 10 failed in the same way (simulated).
- **Symptom:** "had not decided, with f=0". Three of six sites stop just before their removal takes effect, and t is 1. The wait is correct, and ends when enough of them return.
- **Cause:** the new committee must read the state from the old one. The checker counted the old members toward f only for 8 slots after the change, although that read was still outstanding.
- **Fix:** they count until a slot of the new epoch has been applied. With at most t of them down, the bound still applies.
- **Cost:** none.
- **Test:** `handover-beyond-max-faults.yaml` in testdata/campaign. Seeds 1 to 20 pass too.
