# OU8: a removed site keeps its share

- **Found by:** a model tester of the documented limits, on real processes.
- **Symptom:** after a removal during an order of 60,000 kW, the shares added up to 70,000 kW. The removed site kept 10,000 kW shed after the release.
- **Cause:** it gets no decisions, and took no part in the exchange of outputs.
- **Fix:** while its output is positive, it asks the members for theirs. It adopts the epoch without its share, and each fall. Under a restoration policy it keeps its last shares, and follows the falls.
  The members ignore what it states.
- **Rejected:** a share of 0 kW as soon as the site learns of its removal. That bypasses a restoration policy, and does nothing for equipment that follows the whole output.
  Refusing the removal under such a policy would prevent a revocation during an event.
- **Cost:** a revoked site can read the output. It sends one request in each slot for 10 s, and then one in 2 s, until the output is 0 kW. Under a policy, its share is shed twice until then.
- **What remains:** a site that is down or cut off receives the same, nothing, whether or not the output has fallen. A removed site [closes its breakers](../wrong-feeder-loads.md) only at 0 kW.
- **Tests:** `TestRemovedSiteFollowsOnlyTheFallsOfTheOutput`; `repro/configuration/removed_site_keeps_its_share.py`.

A model tester found that a site which returned after a later change of the committee still kept its share. The tag of its request bound the term, which a removed site does not learn.
An `OutputExchange` now binds no term, and so travels alone (repro/configuration/removed_site_keeps_share_after_return.py).
