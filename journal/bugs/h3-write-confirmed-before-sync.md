# H3: a standing write was confirmed before any disk had it

- **Found by:** the documentation stated the window. Model testers showed it, and that it lasted several seconds in a grown cluster.
- **Symptom:** one SIGKILL 300 ms after a Modbus success reply lost the hold.
- **Cause:** the reply followed a change in memory. In a grown cluster, a pilot site's own record also waited behind its confirmations to 250 peers.
- **Fix:** [the quorum rule](../hold-quorums.md). A site's unconfirmed record goes first, and any later change of the configuration moves the records beyond 32 away from a carrier. A replica still acknowledges an adoption before its sync, and a decided request can still be displaced, but neither confirms a write.
- **Tests:** `TestWriteOutlastsAPowerCutAndItsSiteFromTheInstantOfItsConfirmation`, `TestWriteIsConfirmedOnlyIfAtMostOneReplicaIsAbsent`, `TestNextUpdateRelievesThePilotSitesOfAGrownCluster`; `holds/accepted_request_lost` and `scale/grown_cluster_loses_hold` in repro/. The latter now repeats a write after exception 5.
- **Cost:** that of the rule.
