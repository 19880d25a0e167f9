# N249: the checker confuses equal commands of one instant

- **Found by** the campaign, seed 81005208 (simulated).
- **Symptom:** "too much load is shed" for two slots before an order that was still waiting. The output is correct.
- **Cause:** a paused controller took four equal orders at one instant. A success record names its command only by that instant and its parameters, so the checker took the first.
  A later command had already superseded that one, so the order seemed to have been applied two slots before its reply said.
- **Fix:** among equal commands, the success belongs to the first that its slot can have applied. A single command is judged as before.
- **Cost:** none.
- **Test:** `TestSuccessOfEqualCommandsBelongsToOneThatItsSlotCanApply`. The original seed and seeds 1 to 20 pass.
