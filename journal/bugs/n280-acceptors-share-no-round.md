# N280: acceptors share no round after a long loss of the quorum (fixed)

- **Found by** the audit's step `minority-vote` on 1,000 processes ([T6](t6-audit-does-not-pass.md)).
- **Symptom:** 34 of 67 acceptors are down for 13 s. Service returns up to 5.1 s after their restart, and 2 s are promised. It is no regression: bdbd3e2 is late on the same 5 of 8 seeds.
- **Cause:** two modes of a stall depend on how long a controller has run in it, so the survivors have them and the restarted acceptors do not. Each quorum needs both groups.
  1. The survivors [presume slow links](../backoff.md#the-resulting-rules) for 4 s in every 8 s. They then promise only round 1, which the others have left, because in a large committee that promise waits for the next slot's budget. Paused acceptors lack this mode too.
  2. The survivors give the roles of three in five slots to the committee, so they report to other coordinators. The adoption of a minority's vote needs three common rounds.
- **Fix:** the probes of an acceptor's first horizon read have the existing flag `RequestsFloor`. An acceptor that gets one in a stall suspends both modes for 3 s, once for each sender.
  The first quorum of reports in a stall suspends the presumption for as long, which covers pauses and cuts. Neither changes a safety rule.
- **Cost:** where a stall does need those modes, it can last 3 s longer, and again for each acceptor that restarts in it. e768466 neither sends nor reads the flag in these probes, so the fix needs the upgrade of all acceptors.
- **Test:** `TestServiceReturnsInTimeAfterALongLossOfTheQuorum`, `TestEachRestartedAcceptorSuspendsTheStallModesOnce`, `TestOnlyTheFirstQuorumOfAStallSuspendsThePresumptionOfSlowLinks`.

| Simulated, t = 30, an outage of 13 s | Longest time to service before, s | After, s |
|---|--:|--:|
| 1,000 controllers on links of 0.1 ms; 34 acceptors restart | 5.1; 15 of 32 seeds over 2 s | 0.93 on 16 seeds |
| 200 controllers; 34 restart | 5.1 on 16 seeds | 1.1 on 24 |
| 27 stay down, and 10 restart | 5.1 on 16 | 1.35 on 24 |
| 20 stay down, and 20 are paused | 4.3 on 16 | 1.85 on 24 |

| Option | Result |
|---|---|
| In a stall, replace the deferred promise by one of round 2 | Up to 2.3 s, because of the second mode. It also changes every stall on narrow links |
| Count a pause's slots as late ones, so that all presume slow links | Up to 2.3 s with 100 controllers: each slot then has one round, and the adoption needs three |
