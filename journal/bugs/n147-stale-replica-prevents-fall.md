# N147: a replica kept an ended hold of a crashed site

- **Found by:** the fault campaign, seed 13002345.
- **Symptom:** three of four sites changed their holds in every slot, and one crashed. Once the output had risen again, it did not fall below a hold that this site had ended 33 slots before its crash, until the site returned.
- **Cause:** writes that wait for a confirmation, and their acknowledgements, used each site's whole allowance of datagrams. So the third replica got no newer record, neither from the site nor, after the crash, from the other replicas. The census takes the highest of their copies.
- **Fix:** if the allowance leaves no turn, a controller sends one further datagram in that slot to a replica whose copy of an unlisted site's record can differ from its own. The link's budget still applies.
- **Failed attempt:** giving that record the priority of a waiting write. Acknowledgements are sent at once, and had used the allowance before.
- **Test:** `stale-replica-prevents-fall.yaml` in testdata/campaign. It failed with 14 of 20 seeds, and now with none. Seed 13002345 passes too. All runs were simulated.
- **Cost:** by the rule, at most one datagram per controller and slot, while a site is unlisted and its replicas' copies differ.
