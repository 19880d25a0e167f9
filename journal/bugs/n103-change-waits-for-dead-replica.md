# N103: a change waits for a dead replica after a disk loss and a power cut (open)

- **Found by:** the fault campaign with a permanent kill, seed 7201222.
- **Symptom:** the change stays in `preparing`, and is abandoned after 2 minutes, at every attempt. The error names this cause and the release that ends it.
- **Cause:** one controller is dead, another has an empty disk, and most others restart before it has its copies again. Their group is left with two intact disks, and a copy needs three to be verified, because one may be old.
  The change takes the dead one out of the group, so `IsHandoverComplete` waits for its copy.
- **Evidence:** 3 of the 18 seeds whose origin runs fail. All three pass if the disk is kept, and also after a `release`.
- **Later seeds:** 85000948 is the same, and shows that the output does not fall either while the site is a holder. In 86002863 no disk is replaced: two members start while their syncs fail, which clears their intact flags.
  Both pass after a `release`. [N304](n304-incoming-replica-restarts.md) is a third way into this state.
- **Why the wait stays:** a confirmed hold can be on the dead member alone, if the other two that stored it have the empty disk and an old one. The guarantees cover that, and it looks the same. Completing the change would lose the hold.
- **Test:** `campaign-7201222.yaml` in testdata/known.
- **Cost:** there is no fix, and so no cost of one.

## The attempt

Completing the handover without the outgoing member's answer was built. In `TestHandoverWaitsForTheOnlyDiskThatCanHaveAConfirmedHold` the output then fell to 0 kW below a confirmed hold of 80,000 kW, so it was undone.
That test also runs these two, and finds equal decisions, and equal disks and censuses on all running controllers:

1. The site and two replicas confirm a hold. One of those dies, the other restarts with an old disk, and the site with an empty one.
2. The same faults, without the hold. The old disk is then a current one.

`block` of the group's sites ends the wait too. The wait already ends by itself where the state shows that the site has no hold.
