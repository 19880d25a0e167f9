# Decided and applied

[A policy that never undoes a decided output](restoration-policy.md) has replaced these rules.

A disarmed cluster keeps deciding, and `Decide` took each decided output for one that equipment had seen. So timers elapsed unseen
([W2](bugs/w2-restoration-elapses-unapplied.md)), and the first certificate after an outage applied requests that had long ended ([W1](bugs/w1-ended-request-sheds-after-rearm.md)).

## The rules

1. The timer of a rise or a step is pending until the coordinators have a mark of it, and starts then.
2. A state that is decided without a recent mark is **withheld**, unless the setpoint or the order accounts for its output, or it is known to be applied.
   A withheld state changes no output.
3. That ends once a setpoint or a census accounts for the output, or 2L+10 slots after the marks have resumed.
4. Under a restoration policy, the state keeps the part of the output that no mark has covered. A controller that has applied some of it says so in its census of a withheld
   slot. Once no earlier mark can come into force, the policy stops protecting the rest.

## Options

| Option | Result |
|---|---|
| Lower the output when no certificate has come | Rejected by argument: a certificate can reach sites and miss the coordinators |
| Freeze the output while disarmed | Rejected by argument: it delays every current request after an outage, and misses a rise in the outage's first slots |
| Each controller waits after a gap of its own | Rejected by argument: two connected controllers with different gaps would act differently |
| A model review's proposal: every rise is pending in the state, and is flagged after L+5 slots | Not built. Every rise would make the value longer and dependent on the coordinators' certificates, each step would take L slots more, and any policy would still shed the ended request |
| Rules 1 to 3, and drop a rise whose mark the coordinators never saw, unless slots were missing | Built first, and passed every script. It failed Spin, and 5 of 1,200 campaign runs, which had never failed the older checker |
| **Rules 1 to 4** | 0 of 2,000 campaign runs failed, on the same seeds and 800 more, with up to 40 simulated controllers |

The code came before the model, to free shared files early. `spec/restoration.pml` and the stricter checker then found these faults in it and in its successors:

- The mark of a withheld slot hid the earlier mark that had applied the rise, and two steps came at once. Hence the census in rule 4.
- After an unapplied rise was dropped, the remaining load stayed withheld until the timeout.
- An old mark, or a controller's output from before a fall, protected a new rise that nobody had applied.
- A withheld state was at first allowed to lower an output. The campaign showed one step applied in two parts, less than an interval apart.

Three other counterexamples were faults of the model, in which a controller applied an older slot after a newer one, or missed a mark that the coordinators had.

## Checks

The reference specification now takes its lower bound from the applied slots, and limits a rise after an interruption to recent requests. The audit's new step
`disarmed-restoration` fails on bdbd3e2 with 25 real processes: 6 slots below the lower bound and 1 above the upper.

## Cost

Without a restoration policy, the value changes only in withheld slots, by about 7 bytes. A draft with 2 bytes more moved `TestTightNetworksReturnToServiceAfterAnOutage` onto an existing
overload of one receiver at the end of a stall: 3 of 200 seeds, against 1 of 200 at bdbd3e2. Saving those bytes made that seed pass, and did not fix the overload.

## Limits

- While the absent replica group of a [holder](holders.md) prevents every fall, a hold cannot be told from an ended one. It is then applied after the timeout of rule 3, and delays lower requests until then.
  `TestKnownIssueEndedRequestIsShedWhileAGroupIsAbsent` shows it. Without the timeout the cluster would stay disarmed, and dropping the rise could lose a confirmed hold of that group.
- A proposal for one slot is the last setpoint, which refused slots keep. If no site has a hold, it is applied after an outage of any length, as it would have stayed without one.
  `TestKnownIssueOneSlotProposalIsShedAfterAnOutage` shows it. Without a restoration policy the state does not follow what was applied, so dropping it could restore load.
  It would also fail a client that proposes once and relies on the refused slots, and nothing tells that client from one whose request has ended.
- A controller that was absent goes to the others' output at once, because valid outputs are equal. That also holds if it alone had applied a rise.
