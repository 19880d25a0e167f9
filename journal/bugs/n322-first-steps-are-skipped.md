# N322: steps that are added during an outage miss a fall from that outage (open)

- **Found by** a model tester of the core, on real processes.
- **Symptom:** while a cluster without steps was disarmed, an order of 300,000 kW expired, and the policy then got steps of 50,000 kW. Once the cluster was armed, all load was restored at once.
- **Cause:** the fall was decided under the earlier policy. Without steps, the state does not keep the output from before a fall, so the new policy finds nothing to delay.
- **Attempt, not landed:** at a change without a recent mark, the coordinator raised the state to one step below its own applied output. It did so only if it had missed at most 3 decisions
  in a row since, and had no later mark. It left out the falls of the next L+4 slots, whose marks it could have missed.
  The script then showed 250,000 kW. So did 81 of 84 simulated outages with such a change, and 500 campaign runs passed a checker that allowed that rise. A restart of all running sites defeated it.
- **Why it failed:** it sheds load that was already restored. In 12 simulated runs, five of nine sites lost every verdict from before the fall until after the change. In 11, a site that had applied
  the fall went from at most 1 kW to 250,000 kW without any request. Without the attempt, it did so in none of those 11. That loss is far rarer than the bug's trigger, and with one such site, 72 runs showed no rise.
  But the fix was partial, and no loss of datagrams may raise the output. A coordinator cannot tell a certificate that was never issued from one that reached only others.
- **Not built:** a census in which any controller that has applied the fall vetoes the rise. A census states only the highest output, so that needs a new wire format.
- **No workaround:** an `order` of the output that equipment shows is refused while the cluster is disarmed.
- **Tests:** `TestKnownIssueFirstStepsAreSkipped` and `policy/first_policy_skips_steps` in repro/ are expected to fail.
