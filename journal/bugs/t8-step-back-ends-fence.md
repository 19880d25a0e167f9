# T8: a second clock step ended a fence

- **Found by** the campaign (seed 9404933), and by a model tester on real processes (`clocks/step_to_earlier_offset_unfences`).
- **How it showed:** a controller on a slow link started 34 ms ahead, which its frames could not refute. The correction fenced it. A second step of +34 ms made it live at once.
- **Cause:** a step was measured only against the last verified position. A return to that position counted as no step.
- **Fix:** if the frame's middle is nearer to the position that the clock has left, that position becomes the reference. The return is then a step like any other, and needs frames that show a correction.
  Fencing at every return would have delayed each true correction by eight frames.
- **Test:** `TestStepBackEndsAFenceOnlyIfItIsTheCorrection`. The checker and the guarantee are unchanged.
- **Cost:** a link whose two directions differ by more than the step looks the same. There, a correct clock that steps away and back stays fenced until the frames show it.
