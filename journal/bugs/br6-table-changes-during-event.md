# BR6 and SE8: the table changed during an event, but a site with feeders could not be removed

Found by model testers of the feeders and the operator's tools, on real processes; the removal by a model's reading of the manual.

| Symptom | Cause | Fix |
|---|---|---|
| After `config offline`, breakers closed past the policy, or stayed open for good | Only the online path checked the table | No offline change may touch it. One disk cannot show that all breakers are closed |
| A new name during an event ended the feeder's recorded outage | The check omitted the names | The controller that takes the change compares them. The audit log continues an outage under the new name at the same point, for a rise during the change and for a stranded feeder |
| A compromised site could not be removed until 0 kW | Its rows left the table, which moved the ranks that a window selects | The rows stay, without load, until the next change of the table. The cluster file omits them |

**Tests:** `TestOfflineChangeKeepsTheFeederTable`, `TestFeederOutageContinuesUnderANewName`, `TestInventoryRemovesFeedersWithTheirSite`; in repro/feeders,
`offline_change_abandons_open_feeder`, `offline_feeder_change_restores_load`, `rename_during_event_ends_recorded_outage` and `site_is_removed_during_event`.

**Cost (derived):** the load that a removed site has shed is shed again, because its reports are no longer trusted. `config apply` warns of that.
The only site with feeders that are not exempt still cannot be removed during an event (`TestKnownIssueOnlySiteWithFeedersCannotBeRemovedDuringAnEvent`).

Translating the window to the smaller table was rejected. Every path that carries a state into a later epoch, such as `resume`, would need both tables.
