# AV10: the expiry of the last request fences sites

Fixed by the second option below. All figures are simulated, in milliseconds from the slot's start.

With 21 sites on links of 10 ms and no fault, every site was fenced for up to 20 ms in the slot after the last standing request had expired.
That made 6,885 fences in 1,500 slots, against none at f25f110d. The outputs stay armed. `valid_fraction` omits slots without a proposal, and so hides it.

**Cause:** a coordinator proposes a refusal after a standing setpoint only at `CollectLimit`, here 87, because silence can be lateness. The sites decide at 121 to 137.
The [shorter lease](../action-deadline.md) ends at 112 to 131. `deriveActionTime` allows for that wait, but only with half of the clock uncertainty, and without the skew allowance.

| Option | Cost |
|---|---|
| Derive the action time with the whole uncertainty | It rises from 196 to about 223 here, and from 174 to about 189 on the reference link (derived) |
| End the wait so that the decision precedes the lease's end | The slot of a starved host's request is sooner refused. Its hold keeps the output. Chosen: the run above has no fence, on 20 seeds too |
