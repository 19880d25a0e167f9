# N148: continuous writes stayed unconfirmed after one crash

- **Found by:** the trace of [N147](n147-stale-replica-prevents-fall.md).
- **Symptom:** most sites changed their holds in every slot, and one crashed. Some others then confirmed no write in the 27 s that were measured. The writes acted.
- **Cause:** a site's allowance is one datagram per slot. Two writers that are each other's replicas used it on each other in every slot, because an acknowledgement is sent at once. After the crash, their quorums also needed the third replica, which never had a turn.
- **Fix:** the further datagram of N147 may also carry the site's own record, once five publications are unconfirmed and a replica is unreachable. Slots without a fault are unchanged.
- **Measured** in the simulator: a writer had no confirmation for all 110 slots with 8 of 12 seeds at 4 sites, and 3 of 4 at 24 sites. The longest gap is now 4 slots, as at 24 sites without a fault.
- **Left:** a gap of 4 slots exceeds the Modbus timeout (N48). [N218](n218-writes-starve-beside-maintenance.md) extends the rule to replicas that count as reachable.
- **Test:** `TestContinuousWritesAreConfirmedAfterAReplicaCrashes`.
- **Cost:** by the rule, at most one datagram per controller and slot, together with N147.
