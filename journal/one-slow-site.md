# One slow site

All figures are simulated: `harsh/one-slow-site`, 300 sites, of which one has an undeclared 300 + 20 ms. The roster records a hop of 345 ms.

## Problem

No slot was on time at the other 299 sites, and a change acted after 2,000 ms instead of 174.

- A slow leaf offers early, but its lead was limited to 225 ms, so that its cut-off lay in the slot before. The collection waited for the rest, and the announcement moved from 65 to 169 ms.
- The action time reserved a repair round trip of 690 ms on that link, once for the certificate and once for the lease.

**The limit** is 1,030 ms: 65 ms until the decision, and three crossings of 320 ms for the decision, the acknowledgement and the certificate.
Only a class of sites that nobody awaits could be faster.

## The decision

| Option | Verdict |
|---|---|
| Do not wait, and carry the late offer into a later instance | A collector does that for one instance. This link needs two. Proposals for one slot would be lost, a slot with only that proposer would be refused, and a confirmation count above 1 would combine requests of different slots. Not built |
| Do not wait, and let the census raise the floor | The request acts two action delays late, and a withdrawn one can be shed (N1122) |
| **A lead of up to three slots** | Chosen. The offer arrives with all others, and is an ordinary one. The cost is a later `first_slot`, which the reply states |

Collectors accept offers up to four slots ahead. Otherwise a link that has recovered would lose every offer.
The longest lead, 725 ms, covers the 100 ms that a link can declare and the 440 ms that a roster can add. A release already waited for the earliest cut-off of any site.
That wait is bounded, so the largest clock bound falls from 1,387 to 1,137 ms.

## The action time

The slow leaf gets two copies of the decision, sends three acknowledgements, and subscribes to the certificate at two peers. At 0.1% independent loss,
all three paths fail once in a billion slots. So a link whose round trip exceeds a slot gets no time for a repair, unless it declares more loss, which can come as outages.
If its decision is lost all the same, only that site is fenced and late. Shorter links keep the repair: it is cheap there, and the early subscription costs metered bytes.

| Change | On time at the others | Action, ms |
|---|--:|--:|
| Before | 0% | 2,000 |
| The long lead | 100% | Not measured alone. It shortens the schedule by 104 ms |
| No repair round trip, too | 100% | 1,166, which is 1.13 times the limit |

The rest is the recorded margin of 25 ms on each crossing, and an eighth for the certificate's size.
`shed_ms` counts from the slot for which a request stands. **A request written at the slow site itself takes its lead of 338 ms more,** about 1,500 ms in all.

## Only an offer raises the floor

A census also raised the floor, for holds whose offers were lost. It applies an action delay after it was stated, so a site that had ended such a hold had to send a retraction, and
a late site's retraction was lost like its offers ([N1122](bugs/n1122-late-retraction.md)). Two fixes of the retraction failed.
Both rules are deleted now, with the slot that the state kept for them.

The cost: a site whose offers are all lost, or more than an instance later than scheduled, raises nothing until one arrives or the roster records its delay.
It repeats the offer in every slot, and with a confirmation count of 1 its write stays unconfirmed meanwhile.

A review found that this lost the requests of a site at 700 to 900 ms, which the census had served after 5.5 s: the roster records at most 440 ms.
A site at that limit now takes the longest lead, and its request is shed after 1.7 s. From 1,000 ms on, neither version sheds it.
Carrying offers of any age into the next instance was rejected: one delayed datagram could then raise the output after its withdrawal was confirmed.
