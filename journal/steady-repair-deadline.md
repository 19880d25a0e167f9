# Repairs within the deadline at 10,000 sites

All figures are simulated: `harsh/ten-thousand-steady`, 80 slots without a fault, while an emergency's requests stand. Each slot loses about ten decisions.

## Problem

39% of the slots missed 150 ms. Steady slots omit copies where the scheduled repair ends in time, here at 125 ms. But that schedule assumes a typical datagram.
While requests stand, a steady decision has 40 bytes of state and a verdict, and the first pull waited for up to 149 ms, although the broadcast ends by about 123.

## Options

Copies in every steady slot would add 20,000 datagrams to their 10,500. The traces showed that the repair was late rather than insufficient.

| Change, each on top of those above | On time | Datagrams per slot | kB per slot |
|---|--:|--:|--:|
| Before | 61% | Not recorded | |
| Acceptors report to all heads if a long decision's repair needs that hop | 93.75% | 21,171 | 1,632 |
| No margin delays a pull past the last time that meets the deadline, which allows for the answer's size | 97.5% | 21,166 | 1,632 |
| Two copies for every relay (not kept) | 100% on two seeds | 23,170 | 1,756 |
| One copy for every relay (not kept) | 100% on two seeds | 22,410 | 1,704 |
| **One copy for each relay of relays** | 100% on two seeds; slowest 148.4 ms | 21,610 | 1,659 |

The two misses of the third row were in slots in which many sites pulled at once. One site's first peer lacked the decision too, and its other pull was lost. The other site's pulls left 7 ms late.

`quiet-5ms`, `quiet-10ms` and `quiet-cellular` have the same datagrams and bytes as before, because trees of 1,000 sites have no relay of relays.

## Gateway CPUs

`harsh/gateway-cpu` has 2,500 sites whose CPUs are 20 times slower. Its broadcast of a long steady decision ends at about 135 ms, and the last timely pull is at 127.

| When no margin may delay the pull | On time |
|---|--:|
| If the estimate from the value's size precedes that time | 91% |
| If the site's last two decisions came before that time | 92% |
| **If they came within a hop after it,** since the peers need the decision only once the pull reaches them | 97, 99 and 100% on three seeds |
| If either of them did (not kept) | The same, with 5% more datagrams on noisy hosts |

The needless pulls add 2% to the datagrams. One copy for every site would add over 40%.

## What remains

A repaired site decides at about 147 ms, so the margin is 3 ms, and 160 slots do not show 99.9%. A smaller steady decision would widen it.
