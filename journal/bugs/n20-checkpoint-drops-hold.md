# N20: `resume` from a checkpoint dropped a hold

- **Found by** a model tester of the fixes for recovery.
- **Symptom:** a hold of 40,000 kW began under an order of 60,000. After `resume` and the end of the order, the output was a valid 0 kW. The fix of D10 caused this.
- **Cause:** a checkpoint is written at commands, so it lacked the later floor. An equal output was taken as proof of an equal state.
- **Fix:** a checkpoint, and any state that is recovered from an applied output, has its output as its floor until a census lowers it. It keeps no waivers, and ranks below any vote of its slot.
- **Tests:** `TestResumeKeepsAHoldThatBeganUnderAnOrder`; repro/resume/resume_drops_hold_under_order.py.
- **Cost:** after such a resume, the end of an order restores load only with a census or a release.

Writing a checkpoint at each change of the floor would add two flushes to each, and still miss the last seconds.
