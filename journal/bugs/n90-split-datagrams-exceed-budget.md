# N90: a split datagram was charged once

- **Found by** a model tester, in the code.
- **Symptom:** a long roster and a decision left as two datagrams, and took one from the link's budget.
- **Cause:** `SplitBundle` did not ask the governor.
- **Fix:** each further datagram needs admission in the class of its message.
- **Test:** `TestMessagesThatExceedOneDatagramAreSentSeparatelyAndCounted`.
- **Cost:** without budget, those messages are withheld like any other.
