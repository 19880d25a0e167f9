# N806: `resume` during a change of the committee lost an order

- **Found by** a model tester of the operator's tools, once in 69 random runs on real processes. It did not repeat there in 43 more.
- **Symptom:** all sites but one lost their disks while a change of the committee was scheduled. After `resume`, the output was valid without the order that the survivor had applied.
- **Cause:** `resume` ends the new committee's read from the previous one. That read could end at once, without any state, while the read of `resume`, which asks every member, still listened.
  Its empty result then stood for all earlier terms.
- **Fix:** it ends only after the read of `resume`.
- **Test:** `TestResumeDuringAChangeOfTheCommitteeKeepsTheSurvivorsOrder`. One fixed delay before `resume` passed without the fix; 25 of 60 combinations of delays and disks failed, and none with it.
- **Cost:** that `resume` takes effect up to 3 s later, like any other.

## New acceptors that have run throughout

- **Found** by reading, and then shown in a simulation: the new committee was cut off during an order, and the old one stopped. After `resume`, the output was a valid 700 kW instead of 50,000 kW.
- **Cause:** an acceptor with a current disk started no read for `resume`, so nobody asked the site outside both committees. A current disk covers only the acceptor's own terms.
- **Fix:** an acceptor that awaits the handover reads too, and `resume` ends the handover only in the term of such a read.
- **Test:** `TestResumeAtRunningNewAcceptorsKeepsAnOrderThatTheyHaveMissed`.
- **Cost,** derived: that `resume` lasts as long as any other, and needs a majority of the new committee. A `resume` from before the term no longer ends its handover.
