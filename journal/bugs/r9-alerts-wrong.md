# R9: alerts missed two states, and reported a served request

- **Found by** model testers of the operator's tools and of the pages.
- **Symptom:** three cases. A cut-off site that kept asking raised no `GridpactRequestNotServed`. A site that was off for maintenance raised no alert after all others had restarted. One-slot proposals every 1.5 s were each served, but reported as unserved.
- **Cause:** a proposal that is refused as undeliverable caused no event. The first roster after a restart forgets maintenance. The monitor compared the output only at the next proposal, when it had fallen again.
- **Fix:** the engine reports an undeliverable proposal, except in maintenance or a shutdown. The maintenance alert also uses a site's last sample while that suppresses `GridpactControllerDown`. A wait ends when the output reaches the request, and proposals that the output covers are ignored.
- **Tests:** `TestUndeliverableRiseBesideAServedProposalIsUnserved`, `TestRepeatedShortRequestThatIsServedEachTimeIsNotUnserved`, deploy/alerts_test.yaml; repro/reports/unserved_request_of_cut_off_site.py and repro/maintenance/maintenance_alert_lost_at_restart.py.

**Cost,** derived from the fix and not measured: one local event for each refused proposal, and a range of one day in the query of the maintenance alert. No datagram is added.
