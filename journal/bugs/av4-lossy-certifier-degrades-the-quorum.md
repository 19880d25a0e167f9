# AV4: one lossy site imposed a stride on a healthy quorum, and fenced its members

- **Found by** a model tester of the core, on real processes. One of 3 sites lost 70 to 95% of its inbound datagrams.
- **Symptom:** again and again the cluster took a stride of 2 for 4 s. The two healthy sites were also fenced for short times.
- **Cause:** with three sites, each certifies every slot, even while it is unlisted. A log of all drafts showed that every raise came from the lossy site's own
  latencies (`ChooseStride`), and none from the links, the host or the overload state. Its drafts list itself again, so they leave out the fewest and win.

**Failed attempt:** a certifier that is unlisted or has `DefectLoss` may not raise the stride or the action delay. That did not help. The site is listed again after each
acknowledgement, and then drafts from its old samples. It also has no `DefectLoss`: the loss meter counts only marked slots and needs silences from several rounds, and none of the logged drafts recorded a defect.
So the evidence must come from another controller.

| Path | Fix | Effect, simulated, each added to the one before |
|---|---|---|
| The draft raises the stride | A coordinator ignores it if its own last 8 instances had no overrun | 24 to 38 refused slots of 400 in each of 6 runs at 95% loss, and none after. Healthy sites were still fenced in 23 of 30 runs |
| Only the lossy site takes a slot for unsteady, so no other certifier has a round from which to contradict it | A certifier joins a skipped round once all heads have reported | Fenced in 11 of 30 runs |
| Its late draft follows the one that has unlisted it, and leaves out equally many | While slots are marked, an unlisted certifier cannot unlist a listed controller | 1 of 30 |
| It reports the timeout of a site whose acknowledgement and certificate it has both missed | The receiver drops a timeout that the previous instance's certificate refutes | 0 of 30, but 1 of 90 after other fixes |
| The receiver holds only the lossy site's own certificate, which counts the same site out | The acknowledgements of the receiver's previous round refute the timeout too | 1 of 300 |

**Open:** in that run, the site was listed, and sent a late draft for a round that the others had not run, so nobody contradicted it. A healthy site was fenced briefly.
Refuting every draft that unlists an acknowledged site was not tried, because maintenance and removals do that too.

**The first version caused a bug.** The acknowledgements of a site on an undeclared 64 kbit/s miss the others' drafts, so only its own draft records its slowdown, and that was now ignored.
It stayed fenced in 19 of 40 seeds of `roster-pull-behind-a-backlog`, against none before. A draft that records a slowdown of its author is no longer refuted, and all 40 pass.

- **Cost:** no format changes. A certifier that joins a round sends the heads its certificate too. If only unlisted certifiers are left, a crashed site is unlisted once no slot is recently marked, about 2 s later.
- **Tests:** `TestLossyCertifierDoesNotDegradeTheQuorum`, and repro/links/lossy_site_imposes_stride.py.
