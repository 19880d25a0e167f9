# N194: a hold that had ended restored later load

- **Found by:** a model tester of the core.
- **Symptom:** a release ended the only hold. A one-slot proposal of 70,000 kW followed. Within the action delay the output fell to 0 kW, although refused slots must keep it.
- **Cause:** a census that shows any hold ends the last setpoint. It did so even for a setpoint from after its anchor. A block and a withdrawal had the same window.
- **Fix:** it ends no setpoint if a release, or a decision with a setpoint that the coordinator has, follows the anchor.
- **Tests:** `TestHoldThatHasEndedEndsNoLaterSetpoint`; repro/commands/released_hold_ends_retained_setpoint.py.
- **Cost:** no bytes. Beside a hold, each last setpoint now lasts until a census from after it, as the first always did.
