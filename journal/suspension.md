# What a suspension withholds, and when it ends (N521, N541)

All figures are simulated. L is the action delay. The [restoration policy](restoration-policy.md) explains why states are suspended.

## Traces

**N521.** Nine sites on 100 ms links restart, one with an older stored output, and L is 8. The first decided slot, s, is marked and
due at s+8. But it is suspended, and a site applied a suspended state only if it showed that output already. The coordinators ended
the suspension only when the mark was due, so the outputs agreed at s+16.

**N541.** Three of seven sites return from an isolation, and two of them coordinate the slot of a rise. Their only marks are not due
yet. They take that for an outage, and outvote the third coordinator, although the cluster has been armed throughout.

**`hurricane`,** seed 1. The first mark after 400 crashes is that of a suspended slot. Its output is 200 MW, the demand 240 MW, and
the sites show 0 MW. They withheld it for one more slot.

## Options

The longest difference of outputs after that restart, in s, over seeds 1 to 21. In the second workload, the site with the older
output has missed an order, which expires during the outage.

| Rule | Changing proposals | Expired order | N541's seed |
|---|---|---|---|
| 1fb2fd03, without suspensions | 2.5 to 2.75 | 1.5 to 2.75 | |
| eed5076b | 3.5 to 3.75 | 3.5 to 3.75 | Fails |
| A: a mark that is not due ends a suspension | 2.25 to 2.75 | 2.25 to 2.75 | |
| B: apply a suspended state unless the demand contradicts it | 1.5 to 1.75 | 3.5 to 3.75 | Fails |
| A and B | 1.5 to 1.75 | 2.25 to 2.75 | Passes, as do the next 20 |
| **A, B and C: also apply it if the census says that a site shows it** | 1.5 to 1.75 | 1.5 to 1.75 | Passes |

I had expected A to save most of L. It saves half, because the first slots after a restart are decided late.
A must also use the census of its mark, or the floor of an ended hold would be applied. Timers still wait for a due mark.

With A and B, the slowest rise of `hurricane` takes 1.40 to 1.75 s over five seeds. It took 1.40 to 2.0 s at eed5076b, and 1.27 to 1.5 s
at 1fb2fd03. In the slowest run, sites now apply the first slot that is marked, so the rest is not the suspension's.

In `hundreds-write-on-narrow-links.yaml`, outputs differ for 9.5 s, against 12.5 s at eed5076b and 41 s at 1fb2fd03. The split ends with
the first slot that is marked and due. The overloaded cluster needs that long for its first certificate and an L of 12.

## What failed

- **Letting a suspended output fall with the demand** where no restoration policy applies. Steps that an operator adds during the outage
  then do not apply to that fall (N322). It gained nothing with changing proposals.
- **Applying a rise that is still below the demand at a restarted site.** After `resume`, a site was armed at 300 kW although 700 kW had been
  shed. An empty or old disk does not show what equipment has seen, so only a process that has applied a slot takes such a rise.
- **Letting the other sites apply that rise alone.** Sites with equal outputs then differed for up to 3.25 s on 40 ms links (real processes).
  A restarted site now states in the census that it withholds the rise, and all others then withhold it too, unless one already shows it.
  Applying it disarmed at the restarted sites would only have hidden the split, because equipment follows an armed output.
- **B as first built** let a second step come early, which the search with four events found. Sites acknowledged a rise back to their
  old output before they applied the suspended step, and so stated that they had shown it throughout. A site now states no such slot
  while it can still apply another output.

## The limit

An output changes only with a slot that is marked and due. A restarted site without a mark cannot tell a run in which the others have
the slot from one in which they are cut off. So different stored outputs last until L slots after the first marked slot, s.

They end then if the output of s is one that all sites can take. It is not if the demand has risen above it during the outage, or if no
site shows it and its request has ended. So s itself would have to change the output. Take two runs that are equal until s is decided, and in which the
cluster is then disarmed for a minute:

1. The certificate of s reaches only some sites, which apply s and fail.
2. Those sites fail before the certificate arrives, and nobody applies s.

The coordinators of later slots cannot tell them apart. Let s raise the output, and let the request end within that minute. In run 1, refused
slots and a restoration policy must keep the rise. In run 2 they must not, because its request began and ended in an outage.
Let s lower the output instead, and let an operator add steps within that minute. In run 1 the output must stay low. In run 2 it must fall
in steps from the old value.

So the first slot that changes the output is decided after its coordinators have a mark. That adds the time from the start of s to its
certificate: 1 s in the runs above.

## A state from old disks

With old disks on all acceptors, which is beyond the assumptions, rule B made running sites apply the old state's lower output.
A suspended state now names the last slot before its suspension. A site whose own output is of that slot or a later one, and higher, withholds it.
