# N734: a site that was removed and added again lost its inhibits

Found by a model tester of the fix of [BR1](br1-inhibit-is-lost.md), on real processes. The next order opened the inhibited breaker.

**Cause:** stamps are keyed by ID. The site had a new one, and its witnesses' "no stamp" meant "no inhibits".

**Fix:** after a removal, "no stamp" means unknown. A site with a new directory that [can follow a removed one](../../docs/protocol/inhibits.md)
inhibits itself until `inhibit off --confirm-lost`. The other sites then have a stamp even without inhibits.

A witness with a new disk now also asks the other witnesses of an unlisted site. Before, successive disk replacements could lose every copy of its stamp.

**Tests:** inhibit_stamps_test.go; repro/feeders/readded_site_loses_inhibit.py.

**Cost (derived):** one operator's command for each site with feeders that is added after any removal, even if it is really new. One exchange
with each witness at the first removal.

## Rejected options

- **Match the site's or the feeders' names in earlier epochs.** Names can change, and a new controller fetches only the epochs within the retention.
- **Let the former witnesses pass the stamp on.** They can be down, and the new site does not know whom to await.

## What remains

The site is inhibited even if the removed one had no inhibit. repro/feeders/added_site_is_inhibited_after_removal.py is the expected failure.
