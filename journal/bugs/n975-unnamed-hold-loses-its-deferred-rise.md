# N975: the output fell to 0 kW for one slot after an outage, below a standing hold

**Found by** the simulated campaign, seed 1201215, in 1 of 3,000 runs. `f6856751` fails it too.

- **Trigger:** a site misses a release at the start of an outage, and its master writes again. The site offers that hold without a raise, so its bound and its deferred rise get the unnamed source.
- **Cause:** after the outage, the site states the hold under its real source. The deferred rise is limited to the bounds source by source, so nothing of it remained.
- **Fix:** a deferred hold of the unnamed source matches every source. Its value is still the exact one that the site has offered.
- **Cost (derived):** one more pass over the deferred holds, which are at most 144 bytes, while a state has any. Such a hold now lasts while any source of its site has a bound, at no more than that bound.
- **Test:** `unnamed-hold-loses-its-deferred-rise.yaml` in internal/lab/acceptance/testdata/campaign.

A lowering in an offer had the same gap for the lab's implicit source: it matched the unnamed step only against the declarable ones. The test's scenario failed
with 7 of 400 other seeds at f25f110d, and with 18 once changes acted at a deadline. Both paths now share one function, and those 18 seeds pass.
