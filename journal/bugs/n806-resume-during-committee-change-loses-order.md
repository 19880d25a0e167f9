# N806: `resume` during a change of the committee lost an order

- **Found by** a model tester of the operator's tools, once in 69 random runs on real processes. It did not repeat there in 43 more.
- **Symptom:** all sites but one lost their disks while a change of the committee was scheduled. After `resume`, the output was valid without the order that the survivor had applied.
- **Cause:** `resume` ends the new committee's read from the previous one. That read could end at once, without any state, while the read of `resume`, which asks every member, still listened.
  Its empty result then stood for all earlier terms.
- **Fix:** it ends only after the read of `resume`.
- **Test:** `TestResumeDuringAChangeOfTheCommitteeKeepsTheSurvivorsOrder`. One fixed delay before `resume` passed without the fix; 25 of 60 combinations of delays and disks failed, and none with it.
- **Cost:** that `resume` takes effect up to 3 s later, like any other.
- **What is left,** by reading: a new acceptor that has run throughout starts no read for `resume`. If most are such, and have all missed an order, a site outside both committees is not asked for it.
