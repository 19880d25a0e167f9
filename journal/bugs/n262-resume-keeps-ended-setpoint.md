# N262: `resume` kept an ended setpoint after a timed order

- **Found by** a model tester of the operator's tools, by reading. Shown in lockstep.
- **Symptom:** under an order of 10,000 kW, a hold of 5,000 kW was replaced by a one-slot proposal of 0 kW. After a `resume` and the order's end, the output fell only to 5,000 kW.
- **Cause:** a setpoint that the floor covers writes no checkpoint, so that noisy relays cause no syncs. A checkpoint that was written for another reason still had it.
- **Fix:** a setpoint under a timed order also writes a checkpoint if it is below the stored one. Each such write lowers that value, so noise causes few.
- **Rejected,** by argument: dropping a covered setpoint in the resume. Silence would then restore load once its hold has lapsed.
- **Test:** `TestResumeForgetsAnEndedSetpointBelowAnOrder`.
- **Cost:** those syncs.
