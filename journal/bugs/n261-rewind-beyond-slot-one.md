# N261: a rewind of over 57 years revived a released hold

**Fixed since.** Stored requests are gone, and [the migration](../migration.md) ignores them. repro/rewind/rewind_from_2099_revives_released_hold.py covers what was left. The rest describes 1fb2fd03.

- **Found by** a model tester of the operator's tools.
- **Symptom:** a release ended the hold of a site that was down. The clocks then started in 2099. After the rewind the hold counted again, until another release.
- **Cause:** the distance exceeds every slot from before the jump. The state dropped its release, and the records moved their requests to slot 1.
- **Fix:** a copy deletes a request in slot 1 once a state shows that its site is no [holder](../holders.md). A release clears the holders, and they have no slots.
- **Tests:** `TestRewindBeyondSlotOneKeepsTheOrderOfAHoldAndARelease`; repro/rewind/rewind_from_2099_revives_released_hold.py.
- **Cost:** such a rewind also ends a hold from before the jump that was never confirmed or registered (H1).
- **Left:** the state omits the holders, because over 16 sites have had a hold since the release (`TestKnownIssueRewindBeyondSlotOneRevivesAHoldAmongManyHolders`).
  With that release, and without any, the rewound states then lack it alike, and the site's copies are equal. The load stays shed in both. Keeping the release needs slots below 1, which the formats lack.

| Option, rejected by argument | Reason |
|---|---|
| Move the release to slot 1 too | It would end the holds from after it |
| Leave the slots from before the jump unmoved | A copy that misses a second rewind too would be ahead of the others, and could replace a hold |
| Wrap them around | The order inverts at the wrap, with the same effect |
