# What no design of holds can tell apart

H1, W1, N105 and N72 each had triggers that a design can tell apart, and one that none can. The first kind is fixed, with tests in
`internal/lab/acceptance/hold_timelines_test.go` that fail at 1fb2fd03. For the second kind, these are the two runs.

## H1: a site fails with a write that has had no reply

- **Fixed:** the offer of the write reached a decision, and the site then failed, lost its disk, or was one of three or more such sites.
  The offer itself now raises the site's bound, so no registration and no replica is needed.
- **Run 1:** a master writes 80 MW. Every datagram with it is lost, and the site is destroyed.
- **Run 2:** nobody writes, the same datagrams are lost, and the site is destroyed.

All other controllers receive the same. Run 2 must restore load once the other holds end, or every dead site would keep load shed. So run 1 does too.
Its master has had no successful reply.

## W1: a request ends during an outage

- **Fixed:** the site that ended the request is present afterwards, whichever others are absent. A proposal for one slot is no longer kept either.
  The earlier entry called the latter impossible, because a client may rely on refused slots to keep its proposal. That was a choice: a proposal for one slot has one attempt.
- **Run 1:** during an outage, a site's hold of 80 MW is protected. The site is cut off, its master withdraws the hold, and the site stays absent.
- **Run 2:** the same without the withdrawal.

Run 2 must shed once marks resume, because its master has had a successful reply. So run 1 does too.

The design adds one case that could be told apart. If a site's offer of 0 kW is decided, and the site fails before the census, its bound stays until `release --absent`.
1fb2fd03 restored that load, because the decision named the source. An offer now names no source, and nothing but a census lowers a bound.
[OU4](bugs/ou4-lowering-restores-nothing.md) has since removed most of that cost, and `TestLoweringOfASiteWithoutDecisionsNeedsAnAbsentRelease` has one case that remains.

## N105: a rise at the start of an outage

- **Fixed:** the rise was asked for later than L+4 slots into the outage, with or without a power cut. The state is suspended, so the output never rises.
- **Run 1:** a rise is decided. Its certifier collects all acknowledgements, applies it, and loses power with its disk before it has sent the certificate.
- **Run 2:** the last acknowledgement does not reach that certifier, and it loses power and its disk at the same time.

The survivors' disks are equal. In run 1, dropping the rise restores load past the policy, which was N146. So run 2 keeps it too.
This forces L slots. The other four are a choice: without them, each late certificate would delay rises.
L is the present action delay. In campaign seed 3051, with up to 12 controllers, it rose to 12 during the outage, and the output still rose in the twelfth slot.

## N72: a proposal just before a release

- **Fixed earlier:** clocks that differ by up to 3 s ([entry](bugs/n72-clock-offset-spares-a-proposal.md)).
- **Run 1:** a site's clock is 4 s ahead, and its link delays datagrams by 4 s toward it only. It accepts a proposal just before a release.
- **Run 2:** its clock is right, and the same delay is in the other direction. It accepts the proposal 4 s later, just after the release.

Every controller sees the same timestamps and round trips. Run 2 must shed, so run 1 does.
A release that waited longer would end both, but a command expires after 4 s. **Both runs now refuse the proposal.** The site can measure that its time is that uncertain.
No clock bound exceeds 1.39 s, so two bounds and an early cut-off fit the wait of 3 s. The limit alone would be no fix, because an unverified site
accepts proposals too. So a controller whose frame allows a larger error refuses writes and commands.
Ending every proposal that a site accepted before it saw the release was rejected: a site that misses decisions would lose a request made after the release's reply.
The wait still follows the agreed bounds, so it does not cover an unverified clock whose offset an unrecorded delay hides.
