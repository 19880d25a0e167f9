# N141: a proposal for the following slot survived a later order

- **Found by** a model that read the code, as a sibling of [N72](n72-clock-offset-spares-a-proposal.md) and N88.
- **Symptom:** a site accepted 70,000 kW for one slot, and another controller then took an order of 10,000 kW. The refused slots kept 70,000 kW.
  With simulated engines and clocks 20 ms apart, it showed at 2 of 25 phases of a slot, and at 24 if the site's declared delay was 300 ms longer.
- **Cause:** the site had passed its cut-off, so its proposal was for the slot after the order's.
- **Fix:** an order waits for the newest cut-off that any site can have passed, as a release does.
- **Rejected,** by argument: waiting only with an order below the output, because the proposal is not in the output yet. Applying the order at once and ending the setpoints of the next slots,
  because that could end a proposal from after the order's reply.
- **Test:** `TestOrderEndsAnEarlierProposalForTheFollowingSlot`.
- **Cost:** every order is later, also one that sheds more. It is the wait that N72 computes: on average 76 ms on 5 ms links, 276 ms on 55 ms links, and 1.3 s on 305 ms links. Proposals do not wait.
- **Left:** the wait has N72's limit of 3 s, and an order that waits so long can expire.
