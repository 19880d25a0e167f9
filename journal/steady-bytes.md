# The bytes of a steady slot

Nearly every slot is steady, so steady slots set the bill. 1 GB a month is 96 bytes per slot, sent plus received. The scenarios
`growth/quiet-*` ask for that at a site on LTE, and for 95 and 125 kB per slot in all on links of 5 and 10 ms. All figures are simulated.

## Roofline

Headers and the tag take 43 bytes, and each site needs one datagram per slot for its lease: 45 kB with a body of 2 bytes. The 220
datagrams of the vote take 10 kB, clock probes 2.5 kB, and the heads' offers 2 kB. That is 60 kB before any acknowledgement. A round
of those costs 56 kB, and the totals about 7 kB per slot.

`quiet-5ms`, seed 2, has seven changes in 800 slots, twice the mean. In kB per slot, with each change added to the one before:

| Change | Decisions and verdicts | Acknowledgements | Offers | Votes | All | Gain |
|---|--:|--:|--:|--:|--:|--:|
| None | 78.1 | 29.3 | 9.8 | 13.3 | 134.4 | |
| No unchanged value is sent; counts are differences | 66.8 | 28.6 | 9.8 | 12.1 | 121.1 | 13.3 |
| A round in every fourth slot | 69.8 | 15.6 | 9.8 | 13.2 | 111.8 | 9.3 |
| In every second one while the state changes; deltas against the previous slot | 66.7 | 19.2 | 9.8 | 12.2 | 111.4 | 0.4 |
| An adaptive sample of spares | 66.9 | 19.1 | 3.7 | 12.2 | 105.7 | 5.7 |
| A raise of the known holders keeps their list | 58.9 | 16.8 | 4.2 | 11.1 | 94.5 | 11.2 |

The last row also has more copies in slots that change the output, from a change of the schedule. A site on LTE went from 249 bytes
to between 76 and 87. About half of that gain is the schedule's: it sends no copies on metered links in steady slots.

## The period

Sixty sites, each phase of the period, mean and maximum in ms. The crash is that of one site.

| | 5 ms, period 2 | 5 ms, period 4 | LTE, period 2 | LTE, period 4 |
|---|--:|--:|--:|--:|
| Rise without a fault | 181 | 181 | 294 | 294 |
| Rise in the slot of a crash | 500 | 500 | 750 | 750 |
| Rise 2 slots after a crash | 216 / 250 | 358 / 500 | 449 / 500 | 599 / 750 |
| Rise 4 slots after a crash | 181 | 198 / 250 | 346 / 500 | 423 / 500 |
| Rise 0 to 9 slots after a crash | 236 / 500 | 268 / 500 | 404 / 750 | 460 / 750 |
| Until all are disarmed in an outage | 1,094 / 1,250 | 1,312 / 1,750 | 1,406 / 1,500 | 1,656 / 2,000 |
| Until all are valid after its repair | 793 / 1,027 | 777 / 1,028 | 1,065 / 1,297 | 1,080 / 1,296 |
| Until a restarted site is valid | 865 / 1,027 | 944 / 1,027 | 1,201 / 1,302 | 1,247 / 1,300 |

So the slowest rise stays the same, and the time in which a crash can cause it grows by two slots. `emergency/combined` had a mean
validity of 86.8% before and 86.9% after, over nine seeds. Its slowest shedding in six of them rose from 1,500 to 2,000 ms; the runs are chaotic.

The period is 4 for every cluster. Period 2 misses the 5 ms target. Period 8 was not built: it would gain about 6 kB, but depth 8 would
take the whole window of 64 slots, and an outage would show another second later. A period that depends on metered links gains nothing then.

Three things had to follow the period.

- **The age of a mark** omits two of the three slots without a round. Otherwise one failed round disarms the cluster.
- **A returning site requests a round** in its offer. A short period while any site is unlisted would be simpler, but a large grid always has one.
- **A failed total now costs four slots.** Two single losses caused that. A certificate that missed the next decision was dropped, so the
  heads now send it separately. And a relay's answer to a poll overlapped a child's bypass, so the relay now repeats it to its parent.

## Offers

The fixed sample of 12 spares needed a quarter of the sites to propose. Buckets of growing size make it adapt, like a sketch of the k
minimum values. A sample is selected with two more buckets than keep it, so that a lost offer does not change the state. Any spare
can propose 0 kW, so the highest ID no longer sends two offers per slot for good. A site whose rewrite of 0 kW is suppressed sends nothing.

Repeating the setpoint without any offer would break promise 2 once its site has died.

## Wrong guesses

- We took a steady value for constant. But 100 simultaneous raises were rounded to all 1,000 sites, and 18 censuses then corrected that, for
  2 MB per change. Period 4 doubled the time in which a crash leaves such a bound, so the period is 2 while the state changes.
- Keeping the exact list of those raises divided the coordinators: some proposed before the last offers, and the rise took a second round.
  Rounding had hidden that. A raise now names the whole group of holders.
- During the corrections, a repaired decision took up to 153 ms on 10 ms links. Deltas against the previous slot and an earlier pull give 149 ms.

## N560: a starting site inherits a rounded bound

Seed 2 kept 600 MW shed for requests of 300 MW, without a fault. A site learns which holds it inherits from the first state above its
restart guard's floor. A lost clock probe delays its horizon read, and so raises the floor by several slots. A raise of all sites in those slots
becomes its inheritance.

Certificates now name such uncounted sites before any rise, and rounding omits them. We took that for the fix, but three of five new seeds of
`quiet-cellular` still failed, because their raise preceded the cluster's first certificate. So in its first 12 slots, a cluster now defers a
raise of all sites until a certificate names every uncounted one. The output still follows the setpoint; only the confirmation waits.

[Single restarts](inherited-rounding.md) needed two more rules.

## Next steps

- The proposer of a positive setpoint still offers in every slot, on two paths, and so does each proposer where there are only a few. Such a site exceeds 1 GB.
- Totals on request would save about 7 kB per slot. A rise from 0 kW still needs its 18 corrections.
- With 100 sites, links of 100 ms or 64 kbit/s had no steady slots at all.
- With all links metered, every site relays, and takes about 290 bytes per slot with 100 sites.
