# CI4: the campaign found no feeder bug, because its checker restated the product's rules

Found by model testers, whose scripts on real processes showed dozens of feeder bugs that thousands of campaign runs had passed.

**Cause:** the checker counted pending and absent load as the product did, and never read the totals. The equipment had no trips, stuck breakers or silent
gateways, and the simulated inhibits survived every disk fault.

**Fix:** `internal/lab/feederaudit` compares each slot's output and totals with the equipment; [the lab](../../docs/lab.md#feeders) lists its checks. It runs in
the simulator, because a history has no totals. The simulator now stores inhibits, their stamps and the witnesses' copies, and reports the reads of commands, as the
node does. `campaign --feeders` adds the triggers, and leaves the scenarios of the general campaign as they were.

**On the release 55b1d67d,** with this lab ported to it, 19 of 300 simulated runs failed: 10 commanded an inhibited feeder after a disk fault, 6 had a wrong window,
and one each a shortfall, a surplus and an overstated total. On the present code it found [N810](n810-restart-during-travel.md), [N811](n811-rotation-stops-at-the-limit.md),
[N812](n812-unstored-opening-is-hidden.md), [N813](n813-lost-disk-splits-load-evenly.md), [N814](n814-second-total-before-an-epoch.md), [N815](n815-trip-before-the-command.md) and [N816](n816-lagging-meter-hides-open-feeder.md).

**False alarms fixed:** [N735](n735-slow-closing-counts-as-off.md). In seed 7102224, a removed controller counted as a site in service. In seed 50346, the simulated crew closed
breakers before their inhibit was set.

**Not modelled:** names, renumbered points and the node's own inhibit code; the removal of a site with feeders; missing positions and lagging meters.
The scripts in `repro/feeders` cover those. Hunting is checked only at a constant output.

**Tests:** `TestAuditorComparesWithTheEquipment`, `TestFeederCampaign`, `TestRemovedControllerIsNoSiteInService`, `TestCrewClosesOnlyInhibitedBreakers`.
