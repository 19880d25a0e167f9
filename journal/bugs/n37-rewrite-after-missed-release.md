# N37: a rewrite is confirmed after a release that its site has missed

**Found by** `campaign --replica-group`, seed 766, in the simulator.

**How it showed:** a master repeats its value in every slot. Its site is cut off, and three slots later an operator releases. The next two
rewrites succeeded at once, but the output stayed below them until the link returned. A crash of the site would have lost them.

**Cause:** an unchanged rewrite needed no confirmation, and "unchanged" was judged by the newest state that the site had seen, however old.

**Fix:** a rewrite of a hold above 0 kW for slot F is confirmed once the site has the state of slot F-1. It needs no replication, unless that state
has ended the hold, or another source's change is unconfirmed.

**Not chosen:** requiring a lease. A site with a lease can still lack the decisions of one action delay.

**Cost:** a rewrite that arrives before the current slot's decision waits for it. In the simulator, that was up to 200 ms with 60 ms between the zones. If decisions are
more than 0.8 s late, a Modbus master now gets exception 5 for a rewrite too.

The repetition of a change that was not yet confirmed kept this fault, as [N54](n54-repetition-confirmed-after-missed-release.md).

**Tests:** `TestUnchangedRewriteIsNotConfirmedAfterAMissedRelease` fails without the fix. `TestUnchangedRewriteWaitsOnlyForTheCurrentDecision` checks that rewrites need no replicas.
