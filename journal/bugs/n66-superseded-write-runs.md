# N66: a delayed write of 0 kW replaced a newer one again

- **Found by** the black-box audit, step `superseded-writes`, on 25 processes.
- **Symptom:** an abandoned HTTP write of 0 kW arrived 1 s late, 3 ms before its FIN, and ended a confirmed hold.
- **Causes,** from reading the code: two fixes had each relaxed one of two guards. That of R5 took a write for the later one if the other connection had closed soon after its own opened.
  A pool closes a surplus connection in just that way. That of N12 had cut the wait for a FIN from 20 ms to 2 ms on a fast network, to save time.
- **Fix:** the exception for a master that reconnects also requires that the other write was answered before this connection opened. The margin is 20 ms again.
- **Tests:** `TestConnectionThatOpenedBeforeTheOtherWriteWasAnsweredProvesNoOrder`, `TestWaitForACloseHasItsWholeMarginOnAFastNetwork`. Both fail without the fix.
- **Cost:** a write on an idle connection waits 18 ms longer, so by calculation 7% more of them act one slot later.
