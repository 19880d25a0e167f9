# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. It describes
the code of its time, so its figures, package names and rules can be outdated. The
[protocol reference](../docs/protocol/README.md) has the rules that hold today.

## Design decisions

### Consensus and recovery

- [Consensus, and what a round is](consensus.md)
- [Losing two coordinators in one slot](two-coordinators.md). No longer present: three coordinators in round 1 of a
  large committee.
- [Results that changed afterwards](pruned-slots-and-minority-votes.md)
- [Backlogs and skipped slots](skipped-slots.md)
- [Restart safety and the clock](restart-safety.md)
- [Lost disks and the first start](lost-disks.md). No longer present: a first start without tokens or an operator.
- [A known loss is never evidence](known-losses.md)
- [What a resume continues from](checkpoint.md)
- [Rewinding after wrong clocks](rewind.md)
- [Adopting a peer's output](output-adoption.md)

### Knowledge, leases and clocks

- [The default for a mass loss](mass-loss.md)
- [One slow site](one-slow-site.md)
- [Repairs within the deadline at 10,000 sites](steady-repair-deadline.md)
- [The gossip schedule](gossip-schedule.md)
- [What "live" means](liveness.md). No longer present: suspects.
- [Acting without waiting for the roster](timeout-certificate.md)
- [From the decision to the mark](direct-answers.md)
- [Acknowledgements after a mass failure](aggregators.md)
- [Are the counts exact under faults?](exact-counts.md)
- [The safety argument for clocks](clock-safety.md)
- [Direct probes of a suspect clock (N523)](direct-clock-probes.md)
- [Clock bounds, steps and probes](clock-verification.md)
- [Three cases in which outputs still differ (N521 to N523)](remaining-splits.md)
- [Maintenance, clean shutdown and upgrades](maintenance-and-upgrades.md)

### Holds and the policy

- [One bound for each site, in place of replica groups](site-bounds.md)
- [Bounds that name their sources](sources-in-bounds.md)
- [Deltas of the output state, and rounded bounds](state-deltas.md)
- [What no design of holds can tell apart](limits-of-holds.md)
- [A lowering just before a new epoch](lowering-before-an-epoch.md)
- [A restarted site and a raise of all sites](inherited-rounding.md)
- [A policy that never undoes a decided output](restoration-policy.md)
- [What a suspension withholds, and when it ends](suspension.md)
- [Changes of a share without a change of the output](shares-and-the-policy.md)
- [Which client owns a source name](source-names.md)
- [Load groups](load-groups.md)
- [The interfaces of load groups](group-interfaces.md)
- [Shedding whole feeders](feeders.md)
- [The register of inhibits](inhibit-register.md)
- [Rows for absent sites](absent-site-rows.md)
- [Wrong loads of feeders](wrong-feeder-loads.md)
- [Permanent feeder IDs, and unknown columns](feeder-ids.md)
- [Checking and recording feeders](feeder-lab.md)
- [A feeder campaign that sees what testers see](feeder-campaign.md)

### Latency and traffic

- [One cost model for the layout and the copies](cost-model.md)
- [Decision latency](latency.md). No longer present: a new tree in every slot, and its repairs.
- [A faster and cheaper slot](faster-slot.md)
- [A slot for narrower links and slower hosts](wider-slot.md)
- [Final offers, and priority for offers](final-offers.md)
- [Acknowledging every second steady slot](steady-acknowledgements.md)
- [The bytes of a steady slot](steady-bytes.md)
- [A schedule that follows the links](mixed-links.md)
- [Overlapping roles on small budgets](overlapping-roles.md)
- [A fall of the action delay skips slots](falling-action-delay.md)
- [The action time in milliseconds](action-time.md). No longer present: early verdicts, postponements and the adaptive advance.
- [Acting at a deadline](action-deadline.md)
- [Spare time before the action](spare-time.md)
- [Narrow trunks](trunks.md)
- [Outages around an action](outages-and-the-action.md)
- [Cells](cells.md)
- [Reaching edge sites](edge-transport.md)
- [Noisy hosts on long links](noisy-long-links.md)
- [A paced send queue with priorities](send-queue.md)
- [Outputs that differed for 32 s in a mostly cellular grid](metro-core.md)
- [CPU time in the simulator](cpu-model.md)
- [Gateway CPUs](gateway-cpus.md)
- [The first slots of 1,000 processes on one host](start-on-one-host.md)
- [A controller of 10,000 sites: patched trees, memory and long lists](tree-patches.md)
- [Baselines](baselines.md)
- [Predicting latency and traffic](plan.md). No longer present: the analytic model.

### Slow links and overload

- [Link discovery from existing traffic](discovery.md)
- [Link discovery on real hosts](discovery-on-real-hosts.md)
- [Undeclared delays of up to 400 ms (N270)](long-delays.md)
- [Late censuses, sites that were never added, and two false reports](late-censuses-and-unadded-sites.md)
- [An agreed stride under overload](stride.md)
- [Timeouts for long values](long-value-timeouts.md)
- [Overload is one state machine](overload-states.md)
- [One backoff](backoff.md). No longer present: the drain interval, and the capacity rule.
- [How a cluster leaves a stall](stall-rules.md). No longer present: roles for the acceptors in only three of five
  slots.
- [Overload on tight links](tight-links.md)
- [Staying armed on bad links, and acting while links congest](staying-armed.md)

### Configuration and keys

- [Configuration epochs](configuration-epochs.md). No longer present: replica groups.
- [Changing the committee](committee-change.md)
- [The survival of the committee](committee-survival.md)
- [Configuration changes on real controllers](configuration-commands.md)
- [Cluster file version 2](cluster-file-2.md)
- [Reading users' files](input-readers.md)
- [A key for each site](site-keys.md)

### Interfaces

- [The API must not slow the controller](api.md)
- [HTTP clients must not delay the controller or each other](http-admission.md)
- [Tokens, health and the audit log](access-and-audit.md)
- [Keeping the audit log for 90 days](audit-retention.md)
- [Who gave a command](command-copies.md)
- [Replies under a stride and long action delays](command-replies.md)
- [Superseded writes and stale commands](superseded-writes.md)
- [Replies to a write whose outcome is unknown](unconfirmed-write-replies.md). No longer present: replica groups, and
  Modbus exception 5.
- [Modbus and IEC 104 on one station](field-interfaces.md)
- [Operation from SCADA](scada-operation.md)
- [One station for all field protocols](one-station.md)
- [The DNP3 outstation](dnp3.md)
- [The GOOSE publisher](goose.md)
- [The grid model of the closed-loop example](closed-loop-example.md)

### Pages and reports

- [The dashboards and the report](pages.md)
- [A manual that an operator can follow](manual.md)
- [The fleet view](fleet-view.md)
- [What absent sites shed](balance.md)
- [The record of outputs](record.md)
- [Reporting an event to the control room](event-report.md)

### Engine, host and storage

- [10,000 real processes on several machines](ten-thousand-processes.md)
- [The engine as components](engine-components.md)
- [The engine's layers](engine-layers.md)
- [The controller's event loop](event-loop.md)
- [A controller's CPU time](controller-cpu.md)
- [What a controller checks about its host](host-checks.md)
- [Storage](storage.md)
- [The history's write buffer](write-buffer.md)
- [The syncs that a change costs](syncs-per-change.md)
- [Data directory format 2](data-format-2.md)
- [Converting released data outside the engine](migration.md)
- [Files that are deleted under a running controller](lost-files.md)

### Test tools

- [Simulator speed and the fault campaign](simulator.md)
- [The history and the checker](checker.md)
- [Noisy hosts in the lab, and marks that name nobody](noisy-hosts-in-the-lab.md)
- [Checking outputs](output-checks.md)
- [One specification of the output](output-specification.md)
- [Model checking](model-checking.md)
- [Testing the rebuilt engine](engine-tests.md)
- [The launcher](launcher.md)
- [The lab outside the node, and the link model on real processes](real-links.md)
- [Changes of the configuration in the lab](changes-in-the-lab.md)
- [Tests of real processes on a starved host](tests-on-a-starved-host.md)
- [One harness for the fault scripts](fault-script-harness.md)
- [Independent audit](audit.md)
- [Auditing outputs](audit-outputs.md)
- [Auditing emergencies](audit-emergencies.md)
- [Auditing changes, maintenance and the write guard](audit-changes.md)
- [The audit's safety checks in CI](audit-in-ci.md)

## Mechanisms that no longer exist

| Entry | Replaced by |
|---|---|
| [Holds, commands and the output state](holds.md) | [One bound for each site, in place of replica groups](site-bounds.md) |
| [Requests: replicated records and a census](requests.md) | [One bound for each site, in place of replica groups](site-bounds.md) |
| [Intersecting quorums for holds](hold-quorums.md) | [One bound for each site, in place of replica groups](site-bounds.md) |
| [The holders in the output state](holders.md) | [One bound for each site, in place of replica groups](site-bounds.md) |
| [Falls that came late, never, or wrongly](falls.md) | [One bound for each site, in place of replica groups](site-bounds.md) |
| [Decided and applied](decided-and-applied.md) | [A policy that never undoes a decided output](restoration-policy.md) |
| [One set of rules for a command's authorization](decision-authorization-of-a-command.md) | [A policy that never undoes a decided output](restoration-policy.md) |
| [Model-checking the rules of requests](requests-model.md) | [One specification of the output](output-specification.md) |
| [Checks that see a failure to shed, to restore or to recover](output-bounds.md) | [One specification of the output](output-specification.md) |
| [Bounds that protect confirmed writes](confirmed-write-bounds.md) | [One specification of the output](output-specification.md) |

## Investigations

- [Campaign failures of the engine with components](campaign-failures.md)
- [Five campaign runs with a wrong output or count](five-wrong-answers.md)
- [What the last campaign left](remaining-failures.md)
- [Failures of the round bound in the campaign](round-bound-failures.md)
- [Why `blackout` returns late on real processes](blackout-on-one-host.md)
- [The longest host delay since bdbd3e2](host-delay-since-bdbd3e2.md)
- [The audit on 1,000 processes](audit-on-1000-processes.md)
- [Where a slot's time goes](where-the-time-goes.md)
- [Where the time goes on separate machines](separate-machines.md)
- [Benchmarks of earlier commits](earlier-benchmarks.md)
- [A feeder's eight states](feeder-states.md)
- [What the feeder fixes cost](costs-of-the-feeder-fixes.md)

## Reviews

These are model-labelled.

- [Review of configuration changes](review-of-epochs.md)
- [Review of test limits, checker rules and caveats](review-of-limits.md)
- [Review of the tests that changed after bdbd3e2](review-of-replaced-tests.md)
- [Review of the tests and known issues that per-site bounds and strides replaced](review-of-holds-strides-and-limits.md)
- [Review of the known issues that were closed after eed5076b](review-of-closed-issues.md)
- [Review of what the speed work replaced](review-of-speed-work.md)
- [Review of the tests that the fixes after 55b1d67d replaced](review-of-bug-fixes.md)
- [Review of the recovery fixes, their tests and their limits](review-of-recovery-fixes.md)
- [Review of the limits that the docs state since 55b1d67d](review-of-stated-limits.md)
- [Review of the action deadline and the register of inhibits](review-of-the-deadline-and-the-register.md)
- [Review of cells, groups and substitutes](review-of-cells-groups-and-substitutes.md)

## Bugs

[bugs/](bugs) has a file for each traced bug, with its cause and the attempts to fix it. A file's name starts with the
bug's ID in lower case, if it has one. Many concern the mechanisms that no longer exist, above all replica groups and
the dropping of unapplied rises. A title that says "open" or "partly fixed" gives the state at that time: only the
[known issues](../docs/known-issues.md) are open today.
