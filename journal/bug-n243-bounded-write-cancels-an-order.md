# N243: an absent site's unstored write cancels an order (open)

- **Found by** the campaign with permanent kills, seed 73000994. It fails on 073a5bd and 407c6cc, and needs all four of its faults. Seeds 1 to 20 pass. All runs here are simulated.
- **Symptom:** under `restore_only_on_release`, the last step after an order comes one slot late. A lockstep test shows a worse effect:
  a hold of 800 kW is lowered to 500 and then ended, just before an order of 100 kW. The output stays at 500 kW, although the floor falls to 50.
- **Cause:** since [N104](bug-n104-unstored-hold-prevents-fall.md), the floor falls past an absent site whose unstored write has a bound.
  But `isOrderAwaitingCensus` and `advanceRestoration` call `listBlockers`, which still lists that site. That turns off the fixes of N186 and N106.
- **Attempt, not landed:** both take the blockers from `mergeCensuses` of the newest census, and the first adds the bounds to its demand.
  Both tests then show the right output, and the other tests of `requests` and `shedding` pass. It came too late for a tester.
- **Tests:** `TestKnownIssueBoundedWriteCancelsAnOrder` and `campaign-73000994.yaml` are expected to fail.
- **Wrong guess:** a hold that only ends, without being lowered first, does not show it. The census of the order's slot then lowers the floor at once.
