# N216: no write was confirmed on links of 150 ms

- **Found by** a model tester of the clients, on real processes.
- **Symptom:** seven controllers had valid outputs, but every proposal and withdrawal got 504. In simulation that began at 125 ms.
- **Causes:** a round trip longer than a slot makes most decisions late by itself. Replication took that for congestion, and sent one datagram in 4 to 16 slots, so one acknowledgement expired before the next came.
  Above 130 ms the link also counts as overloaded. The governor then admits one background request per slot, and the recovery of the skipped slots used it.
- **Fix:** if a round exceeds a slot on links that are not narrow, the backlog of four slots and the first level of the backoff do not slow replication. While a client waits, records then count against the budget for replies. Greater lateness still backs off.
- **Wrong guess:** subtracting the added action delay from the lateness left a third of the writes unconfirmed at 150 ms, and nearly all at 175 ms. It would also hide real congestion. No lifetime of an acknowledgement or a stored write had to change.
- **Tests:** `TestWritesAreConfirmedOnLinksWhoseRoundTripExceedsASlot`; repro/links/writes_never_confirmed_on_slow_links.py, whose writes took 1.3 to 2 s in 12 runs.
- **Cost,** simulated with 24 controllers at 150 ms, nearly all writing in each slot, and six seeds: 9% more datagrams. Shedding took at most 4 s (4.25 s before), and outputs stayed as valid.

A single site with an undeclared delay of 200 ms or more has no valid output. Its writes still get 504 instead of 503 for as long as a recent roster lists it, which is right: they can act.
