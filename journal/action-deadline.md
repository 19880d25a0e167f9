# Acting at a deadline

All figures are simulated, in milliseconds from the slot's start. A is the action time.

## The problem

A change was applied on the certificate that names the missing controllers. That waits for the timeout of each silent one, which includes the
300 ms pause allowance. In the storm, 28% of the time was invalid and the slowest action took 500. On [ten real machines](separate-machines.md), where some host
is always stalled, 27% was valid and actions took up to 6.7 s. The controllers mostly waited for the slowest one.

## The decision

A lease ends before the next slot's action time. So at that time every live controller holds the decision, whether or not it has acknowledged.
An action certificate states only that few are missing. [The reference](../docs/protocol/action-delay.md) has the rules.

With D for the decision, B for one broadcast, S for a repair and U for the clock uncertainty, A is at least max(D + 2B, D + S + 2U).
That is 131 to 143 on the reference link, and 304 on links of 20 ms (derived).

A model checker refuted four simpler rules, which are now broken variants in `spec/leases.pml`: acting at the due time after a fall of A, awaiting only
the previous slot's lease, not waiting after a complete round, and a holder with the earlier lease rule. The last is why the schedule's version has risen.
