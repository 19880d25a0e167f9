# H10: a lower cap ended a standing proposal

- **Found by:** model testers of requests and of changes.
- **Symptom:** with `confirmation_count` 2, one site asked for 80,000 kW, the maximum became 70,000, and a second site asked for 60,000. Nothing was shed, and nothing reported why.
- **Cause:** two rules applied a new cap to accepted requests. The site deleted its source in `AdoptConfiguration`, and relays and coordinators dropped the offer in `RemoveInadmissible`.
- **Fix:** a standing request is checked against the cap once, when its site accepts it, as docs/policy.md says. Offering it at the new cap was rejected: after a cap of 10,000 kW the example would shed 10,000, and one request would have two values in decisions and replicas. A proposal for one slot is still checked against the cap of that slot. The checker allows a setpoint above the cap only for a recorded request that began under the earlier one, and now requires that request to act.
- **Tests:** `TestLowerCapKeepsAStandingProposal`; `holds/lower_cap_drops_standing_proposal` and `holds/lower_maximum_ends_standing_proposal` in repro/.
- **Cost:** a setpoint can exceed the new maximum until the request ends. `block` or `release` ends it sooner.
