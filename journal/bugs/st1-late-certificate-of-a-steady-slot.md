# ST1: without cells, a late certificate of a steady slot is dropped

A head that has issued the verdict of a steady slot issues no second one for a certificate of an earlier slot (`Broadcast.adoptCertificate`).
If some site has an outage in every slot, most certificates wait for a timeout, and so miss that verdict. All sites were then disarmed for one slot, in 2 of 3 simulated runs.

Clusters with cells [issue the second verdict](../cells.md#what-each-change-gains) (`isNeededForArming`). Others do not, because that change was measured only with cells.

**No test:** six later runs without cells did not show it, so there is no scenario to run.
