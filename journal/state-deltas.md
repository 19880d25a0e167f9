# Deltas of the output state, and rounded bounds

All figures are simulated, on the reference link with 1,000 sites unless they say otherwise.

## Problem

Every proposal, vote and decision carries the output state, and each byte of it delays a decision by about 1 ms. [Site bounds](site-bounds.md) take over 100 bytes with 100 scattered holders.

| | 1fb2fd03 | Bounds in full | As deltas |
|---|--:|--:|--:|
| `emergency/step`, median decision | 102 ms | 122 ms | 104 ms |
| `emergency/step`, bytes per slot | 128 kB | 172 kB | 124 kB |
| `emergency/rise`, slots on time | 100% | 91% | 100% |

A digest in the votes would leave the proposal and the decision long. A delta of the encoded bytes shortens all three, and needs no change for a new field.
For that, lasting fields have absolute slots, so that their bytes stay the same from slot to slot.

## A missing reference

At first, senders fell back to the full state during an outage, when receivers can lack the reference. That is when links are the most loaded:
`emergency/outage` had 12 to 18 failed first rounds, and 90 to 93% valid outputs. Now a receiver keeps the message and fetches the reference from the sender, and the scenario has no failed round and 100%.

## Rounding

A delta does not help while the bounds change in every slot, so they are rounded up then. `shedding/rounding.go` has the limits.

| Attempt | Result | Now |
|---|---|---|
| Exact values for the highest k = 8 sites | Deltas of 70 to 190 bytes. One storm of writes fell from 70-95% valid outputs to 49-64% | At most two values above the k-th: 100% |
| Rounding in each merge of offers | The result depended on the order of arrival, so coordinators disagreed: about 20 failed first rounds in a run | Merges are exact, and a relay rounds once before it sends: none |
| An exact base beside rounded raise lists | `emergency/restore`: median 119 ms, 237 kB | The base is rounded during writes too: 115 ms, 226 kB |
| Each expiry relative to the slot | In the storm with 25 timed holders, 3 of 4 seeds had a slot of 151 to 154 ms | Relative to the previous expiry: at most 147 ms with 8 seeds. 1fb2fd03 took at most 140 ms with 4 |
| Listing corrected sites until they are the majority | `quiet`: one delta of 86 bytes in each event, and decisions after 159 ms | The shorter encoding from the start: at most 133 ms |

After 100 of 1,000 sites raise at once, censuses need 36 slots to correct the other 900, and those slots cost about a quarter more bytes.

A model tester found that 8 sites which renew constant proposals together shared the highest value after each renewal. A raise that keeps its site's value is now exempt from rounding.
With 16 such sites of 1,000, only 82% of the slots were on time, so the limit there is 8, with all slots on time.
Stating only the new expiry would be shorter, but a join with a bound without expiry would lose it.
