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

## Renewals and few proposers

Eighty sites, of which 70 are on metered LTE, over 800 slots. Bytes per slot:

| Workload | Change | Mean metered site | Proposers that do not win |
|---|---|--:|--:|
| Three sites renew a timed hold each second | None | 295 | 390 |
| | A raise that only extends an expiry leaves its slot steady | 102 | 200 |
| | An outranked standing offer takes one path | 99 | 112 |
| Eight sites hold one stage | None | 84 | 131 |
| | An outranked metered site is silent, even without spares | 79 | 81 |

A renewal still changes the state, which costs about 25 bytes in each decision. Rounding its expiry up would save those, but a
destroyed site would then keep load shed for longer than it asked. The silence costs one refused slot when the winner fails or withdraws.

## Corrections after a raise of all sites

These took 19 censuses for 100 holders, although a certificate has room for 13 runs. A subtree's sites are scattered, so each is a run of its own,
and the heads' acknowledgements were the limit. With twice their room it takes 8. Two seeds of `quiet-5ms` went from 90.0 and 95.3 kB to 87.9 and 93.7 kB.

Each merge also truncated the corrections. That is not associative, because a later subtree can join two runs. In one seed the three certifiers issued three
censuses, and the next slot took a third round and 188 ms. Only the encoding and the certificate truncate now.

## Real processes

`repro/scale/quiet_bytes_match_plan.py --duration_s=600` ran 80 processes on emulated links, on a host with a load average of 40 and more. The kernel counted
88.4 bytes per slot at a metered site, where `plan` has 77.1. That misses the 5%. Most seconds took 70 to 80, and the rest came in bursts, probably from late processes.
With `--control`, which emulates no delay or loss, a metered site took 79.1 bytes, or 2.6% more. A fibre site took 1,097 of the planned 1,179, or 6.9% less.
The run has yet to be repeated on an idle host.

The excess (N585) follows from datagrams that are later than the declared jitter allows. On three shared cores, the quietest seconds took 73 to 80 bytes, and the runs' means 124 to 137.
Seconds with under 20 ms of stolen CPU time took 107, and those with over 40 ms about 148. The simulator reproduces that with undeclared jitter:

| Jitter, of which 1 ms is declared | 1 ms | 3 ms | 6 ms | 11 ms |
|---|--:|--:|--:|--:|
| Bytes per slot, metered site | 79 | 82 | 101 | 121 |
| Fibre site | 1,172 | 1,231 | 1,308 | 1,621 |

Declaring 15 ms is no remedy for the comparison: `plan` then simulates that jitter and predicts 114 bytes, where the processes took 83.
No input tells `plan` how late a host will be, so it also gives `late_bytes_per_month` from a run with 10 ms of undeclared jitter (`TestQuietDayHasHigherBytesForLateDatagrams`).
That run has a quarter of the quiet day's slots, and 10 s for the discovery of the links. The script still compares with the lower figure, and remains an expected failure.

No single prediction can be right. Two runs of one cluster file, on an idle host and on three shared cores, give `plan` the same input, and take different bytes.
Nor can a site omit the repairs: at its timeout, a late datagram and a lost one are equal, and a later timeout delays the repair of every real loss.

## What did not pay

| Option | Gain | Cost |
|---|---|---|
| Totals on request | About 26 bytes in every fourth slot, or 7% (computed) | A site whose clients read the counts would need two datagrams for each fetch. Its history would lack them during a cut |
| Repeat an unchanged census every 24 slots, not 8 | 0.7 kB | The status lacks a hold's owner for up to 6 s |
| Announce each release and block one slot ahead, so that a positive rewrite never waits | 34 to 51 ms of the mean reply on real processes, and no bytes | Each such command takes 250 ms longer. Prototyped, and dropped |

## Limits

- **The winner offers in every slot.** In run 1 its proposal stands, and it is silent. In run 2 its client withdraws the proposal from the next cut-off, and the
  datagram with that news is lost. The coordinators see the same, and promise 2 forbids the setpoint in run 2. One path loses 0.5% on LTE, so 99.9% takes two:
  105 bytes per slot, or 18 MB in an event of 12 hours.
- **A positive rewrite waits for the current slot's decision**, unless commands are delayed as above. In run 1 that slot has a release, which its operator has seen
  succeed. In run 2 it has none. The site has neither decision yet, and is destroyed after its reply. A normal reply would be wrong in run 1.
- **With all links metered**, each datagram is billed at both ends. The decision alone takes 90 of the 96 bytes, and acknowledgements and certificates 44 more.
  Eighty sites take 198 bytes on 5 ms links, and 282 on LTE. There, about 25 bytes are a certificate that misses the next decision; joining it to a later one is untried.
- With 100 sites, links of 100 ms or 64 kbit/s had no steady slots at all.

## A silent holder lowered the setpoint

The rule that silences an outranked metered site without spares now covers only 0 kW. With proposals of 900, 500 (metered) and 0 kW, the slot in
which the first ended decided 0 kW instead of 500. The hold kept the output right, but the history was wrong. We had expected only a refused slot.
So an outranked metered holder among few proposers offers in every slot again, and the table's row before that rule applies to it.
