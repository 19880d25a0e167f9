# N333: the checker limits a late mark to the previous depth (open)

- **Found by** the fault campaign, seed 87005109. Its scenario passes with 20 other seeds. All runs are simulated.
- **Symptom:** "marked depth 3 and counted out 0 controllers, expected at most depth 2". **The marks are true.**
- **Cause:** a change raised `depth` from 2 to 3 in slot 127, just after an outage. In slot 132, a late certificate with an anchor of the previous epoch marked earlier slots to depth 3.
  A controller limits a mark by the depth that is in force, and the checker by that of the anchor's epoch. A checker that allows depth 3 here, and so checks these marks against the others' levels, finds no violation.
- **No fix was attempted.**
- **Not traced:** why that certificate was so late.
- **Test:** `campaign-87005109.yaml` is expected to fail.
