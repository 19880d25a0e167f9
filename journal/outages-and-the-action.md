# Outages around an action

All figures are simulated, and times are in milliseconds. Each section names the scenario whose miss was traced.

## One outage took a certificate and its repair (`noisy`)

The outputs differed for 585 in all, against a target of 250. A burst of loss took a site's action certificate and the attempts of its repair,
whose intervals had doubled by the time the link was back. The parent now repeats the certificate in the datagram of the next decision,
and any later item starts an overdue attempt at once. The mismatch fell to 99.

**Two new seeds miss the target, with 422 and 465.** Each has five events of 60 to 95, and the scenario's own seed has one.
The probable cause is a site whose outage begins after its acknowledgement and outlasts the action time, so that it keeps its old output until its lease ends.
No repair reaches such a site; only a lease that ends nearer to the action time would shorten that. These events are not traced site by site.

## The wait after a mass failure began late (`quarter-loss`)

When over a fifth of the sites are silent, an issuer waits 250 for a short outage to end. That wait began at the actual deadline, which a late decision moves.
An outage that delayed the decision began before it, so the wait now counts from the scheduled deadline, and lasts at least 125.
The slowest shed fell from 554 to 469, and the outputs were invalid for about 300 instead of 435.

**The limit.** The lease ends at about 115. The wait ends at 126 + 250, and the certificate then needs 84, so the outputs are invalid for at least 286,
and for at least 345 if the decision is late. The target of 99% allows 300. About half of the seeds lose a coordinator, and so cannot meet it
unless the wait is shorter. That would fence a quarter of the sites in every outage of 250. Seeds with three to five rounds shed in 700 to 800.

## Returning sites added spare time (`bad-day-wired`)

A site that returned from an outage of 900 acknowledged late, and counted as lateness. With an outage in every second slot, the cluster kept all 125 of its spare time,
although none could have covered such an outage. Only sites for which the round still waits now count. The median shed fell from about 320 to 201.

## Both relays of an offer had failed (`trunk-crashes`)

After ten relays had crashed, the offer and the backup offer of the highest proposal were lost for two slots, and the shed took 762.
A site whose proposal exceeds the last decided one now sends its backup offer straight to a collector.
Behind narrow trunks it also does so while the last decision is late, if the collectors have room for an offer of every site.
One of 30 seeds still takes 763. Before the subtrees per zone, one of 20 took 1,249. A different relay for the second path gained nothing in 20 seeds.
