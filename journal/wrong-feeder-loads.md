# Wrong loads of feeders

## Problem

The [feeder campaign](feeder-campaign.md) failed in 9 of 5,000 simulated runs, and most of those were not traced. Each failure was replayed with one line
for each change of a breaker, its meter, its state at the site, and the audit's view of it. That took minutes for each, and showed seven bugs of the product.

## Bugs of the product

| Bug | Seeds | Cause | Fix | Rejected |
|---|---|---|---|---|
| FL2 | 70426, 98130, 104773, 11129 | A lagging meter's offset became the pre-trip load. The rule for the lag compared with a measured pre-trip load, which a trip or a lost disk leaves none of. A first position after a start was no closing once a load had come | A reading within 10% of nominal that has not changed since before the closing is the lag. A first position after a command or a withdrawn position is a closing. A higher load replaces such a pre-trip load during the opening | The estimate for every low load after a closing: it counts a light feeder ten times. Skipping all feeders below 2%: meters in the wrong unit would stop all shedding |
| FL3 | 103547, 8038 | The reverse. The offset of a light feeder exceeds its load, came before the open position, and replaced the pre-trip load | After the command's delivery, a load within 10% of nominal counts only with a closed position | |
| FL1 | 72835 | A restarted site took a meter that still showed the previous opening for a new one | The record has the load as an estimate until the meter has followed the closing. No opening is inferred from an estimate | No inference after a withdrawn position: equipment without contacts can send that too |
| FL3 | 11054 | A backup had a feeder as off. It had closed and tripped since, and counted for the next order | On a recognized backup, another order ends the command | |
| | 221325 | A site with a new disk restarted before its first reading or applied slot. It had a vote log by then, but no record of the loss | It stores its feeders at once | |
| CF2 | 9302351 | A stranded feeder with a closed position was reported as pending. Its next report, between the plan and the action of the slot, made it `skipped` | A pending feeder stays so | |
| G7 | | An inhibit that was set before the site's read had no slot, so it always counted as newer than the register | A random tag in the file, which the site's writes bring into the register | The slot of the site's clock: a clock that is behind would lose an inhibit at a second restart. The restart floor: a site that is cut off with an empty disk has none |

The register has only a site's last tag. A backup from before an earlier such read still revives its inhibit, which is the safe error.

Three more were found by reading:

- **BR6.** A removed site left its breakers open for good. It already followed the falls of the output, so it now closes them at 0 kW.
  After a restart it does not, because it cannot read the register, and an old disk can lack an inhibit.
- A table without IDs that renames two feeders of a site can also swap them. Such feeders now get new IDs, so the change is refused under an inhibit.
- The converter compared only the points of the inhibits of f25f110d with the table. It now compares the names too.

## Errors of the lab

The audit demanded what no controller can know. Each row names the run that the controller cannot tell from the failed one.

| Seeds | The audit's demand | The other run |
|---|---|---|
| 200675 | The true load of a feeder that closed just before its site's start | A light feeder that has long been closed. The site counts the low load, and so sheds too much instead of too little |
| 210330, 210563 | A trip does not count | The gateway has read the stored command to open, and no later one |
| 8038, 210514 | Open feeders are in the totals, after an old disk that looks current | A restart with closed breakers before the gateway's report; a breaker that a crew has opened under an inhibit |
| 212323 | A breaker closes that opened 4 s after its withdrawn command, and became exempt | A trip |
| 7510 | The window grows after a crew's closing at a dead site | The breaker stays open |
| `resume` without any data | The inhibits are known to be lost | The first start. The status now says that it starts without inhibits |

Three were plain errors. The audit did not count the turn of a feeder that was selected when the cursor began (72944), or that stayed open for two turns.
It forgot a release that no site had applied (210111, 221747). And it expected closings while the load still waited for a release, after the end of that policy (CF1).

Seeds 101861, 102402, 102616 and 103119 of FL3 passed once the rows for absent sites had changed the draws. Their causes were not traced.

## A second campaign

| Seeds | Finding | Result |
|---|---|---|
| 210425 | No slot was decided for 30 s, with one of three acceptors down. One acceptor got the last decision before its roster, which so never became its newest. Only the other one replaced that roster in the stall, so they proposed different values in every round | A stale roster that is newer than the coordinator's own is replaced too. Service returns after 3.5 s (simulated). The first guess, a missed decision, was wrong |
| 232001, 234388 | The audit required a breaker as pending that had been open since before a lost disk. It does not move, so it looks like a failed one until the cyclic report | The audit waits for that report |
| 250341 | The audit required the measured load of a feeder whose contact is stuck at closed, after two restarts. It looks like a closed one with a lagging meter | The audit accepts the estimate |
| 233891 | A release was part of a vote that the next slot continued, but no slot decided it. The audit did not see the end of the order, and required an inhibited feeder as shed | Open (FL5). Accepting that after each outage would also excuse the lost rows of a restart |
| 235096, 240354 | Three sites, of which one has an empty disk while another is cut off. The first slots after the repair exceed the bound of the rounds | Not traced; listed with T1 |
| 221737 | One site was sent 33 datagrams for a budget of 32 | Not traced; listed with T2. Other seeds of that scenario show it too |
