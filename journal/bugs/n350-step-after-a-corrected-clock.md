# N350: after a wrong clock was set, a later step was not fenced

- **Found by** a model tester of the clocks, on real processes with declared delays of 50 ms.
- **Symptom:** an acceptor started 5 s behind, and its clock was set. A step of 60 ms, 10 s later, left it live in 2 of 4 runs, and its valid output differed from a peer's.
- **Cause:** a frame that refutes the clock becomes the reference for steps. The corrected clock lay inside it and was verified at once, but only the next frame narrowed the reference, which can take 40 s or more.
  Until then, no step within the frame's width was detected. The verifier of e768466 is the same.
- **Fix:** the reference narrows to the wall clock as soon as that is verified, by the rule that the next frame would apply.
- **Not chosen:** a fence until the next frame, which would delay every corrected clock.
- **Cost:** if a correction takes two steps and the first already verifies the clock, a second of over 16 ms fences it like any other step.
- **Test:** `TestStepAfterTheCorrectionOfARefutedClockFences`.
