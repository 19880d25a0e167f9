# A lowering just before a new epoch

Campaign seed 4347 has 48 sites that all keep writing, four changes of the configuration, and an action delay of 5 after its faults.
In 4 of 10 simulated seeds it broke a promise: 3 times "too much load is shed", and once "a second command to open".

## Too much load

The output followed the holds correctly. **The reply was wrong:** a lower write was confirmed four slots before the output fell.

1. With many holders, bounds are rounded up. A census lowers the counted sites only to its k-th value, which was the hold of site 35.
2. Site 35 lowered its hold, and its offer lowered its own bound at once. The other bounds kept the floor at its old value until the next census.
3. A new epoch began. It discards the censuses that are not due yet, by moving the counted anchor to its own slot.
4. The site took that anchor for a census that included its write. Its own bound was low, so it confirmed.

A write below the floor now waits for a census that was really applied. With the same draws, the three seeds pass.

| Other option | Why not |
|---|---|
| Keep the earlier censuses across an epoch | Their source indices and members belong to the earlier configuration |
| Always require an applied census | A disarmed cluster takes none, and could then confirm no lowering |

## The second command

The product was right. A breaker had failed to open, an inhibit ended its command, and the site retried it afterwards, as `TestBreakerThatHasFailedToOpenIsRetriedAfterAnInhibitUnlessACrewHasClosedIt` requires.
The checker lacked that rule. It now accepts one further command if the inhibit began after the breaker timeout, and the breaker has not opened since the first command.
