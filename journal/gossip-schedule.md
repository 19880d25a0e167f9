# The gossip schedule

## Problem

Reach depth d at every controller with few calls, reach depth 1 before the slot ends in 99.9% of slots, and do it while
most waves lose a datagram: at 0.1% loss, a wave of 1,000 is complete only 37% of the time.

## Options for the waves

| Option | Datagrams per slot | Depth 2 after | Verdict |
|---|---|---|---|
| Push-pull flooding until done | 49,788 (measured) | 212 ms after the decision | 8 times the bound |
| One pass up and down the tree per level | (2d+2)n: 6n at depth 2, 18n at depth 8 | about 200 ms | Grows with d |
| Level 1 acknowledged with the next proposals, level 2 on the next decision | 4n | about 350 ms | The wave has no repair, and enlarges the decision |
| One wave per slot that carries the levels of 64 slots | 4n at any depth; 3n plus the proposers | about 390 ms | **Chosen** |

Only depth 1 gates the output, so the deeper levels may wait for the next wave. That wave is also the repair of every earlier
one, so late marks need no mechanism of their own. Run-length coded, the levels take 2 bytes. The cost is the window:
a slot that is decided more than 16 s late is never marked.

## Options for repair

| Option | Verdict |
|---|---|
| Two parents for everyone | n more datagrams per wave: 6.6n, over the 4,700 target |
| Parents retry, then adopt the children of a silent relay | Two timeouts in sequence; a dead top relay misses the deadline |
| Whoever lacks the message at a fixed time asks two leaves in other subtrees | One round trip for any loss or crash. **Chosen** downward |
| The root polls whoever is missing | One round trip. **Chosen** upward, from three independent certifiers |

A pull costs 2n datagrams in a slot that has no certificate. We considered a "no certificate" wave instead, for n. Certifiers can disagree,
and a controller that got "none" from one would not ask for the other's, so outputs would differ for a whole slot.

Certifiers are not the announcing coordinators, whose ingress already takes 67 votes.

## The roster delta nearly brought it down

Killing 30 acceptors at once left the cluster without a certificate for 7 slots, at up to 11,782 datagrams per slot. The delta made each
decision 55% larger, the wave missed timeouts that assumed the typical size, sound controllers were unlisted, and the next delta was
larger still. Four changes, after which the same fault costs 2 slots and at most 7,118 datagrams:

- Timeouts of a wave stretch with the real size of its decision.
- Polls and retries carry no delta.
- The delta predicts that suspects become unlisted, so a mass failure is spelled out once.
- A controller that nobody could ask is not blamed.

On real processes, deltas after a host stall still caused decisions of 148 to 202 ms. A delta that would cost more than one hop now
follows the decision as a second wave. Relays report stragglers in batches; before, three stragglers used up a relay's acknowledgements.

## Counting

Counts ride on the acknowledgements, one slot behind. Polls make statements overlap, so a certifier sums only disjoint ones, and flags the
total incomplete otherwise. A dead controller's count is unknown, so in a storm every total is flagged. We could call an unlisted
controller's count zero, but a controller that can only send makes that false.
