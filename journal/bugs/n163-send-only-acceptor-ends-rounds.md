# N163: an acceptor that received nothing stopped the others' rounds

**Found by** a model's random scenarios, in which up to t sites have one lasting fault and the others slow links or disks: 2 of 701. The campaign ends such faults before it checks the outputs.

**How it showed (simulated):** one of 3 acceptors can send but not receive, and another's link then goes from 1 to 60 ms. The two decided nothing for seconds at a time, and were mostly fenced, on 20 of 20 seeds.
So were 3 of 5 beside two such acceptors. With those crashed instead, all seeds recovered.

**Cause:** the acceptor learns no roster, so it counts rounds by the declared links: 75 ms each, while a round trip takes 120. Without a horizon, its reports are no promises.
A coordinator still entered the round of any report, and so abandoned the round whose promises were under way.

**Fix:** only a promise moves a coordinator to a later round. Any other report asks for the horizon, which is announced once for each such round, as before.
No rule of safety changes: a proposal still needs a quorum of promises for its round.

**Measured (simulated):** both cases pass on 20 of 20 seeds. No cost is known.

**Test:** `TestAcceptorThatReceivesNothingEndsNoRound`.
