# N89: a change could stay in `preparing`

- **Found by** a model tester, in the code. It was reproduced at one certifier, and not in a cluster.
- **Cause:** while all controllers were ready, the timeout of 2 minutes was skipped, also by a certifier that lacked the configuration or could not build the first roster.
- **Fix:** such a certifier abandons the change at the timeout, and unlists nobody for it. One that can start the epoch still does.
- **Test:** `TestPreparationTimesOutAtACertifierThatCannotStartTheEpoch`.
- **Cost:** a removal that an outage of over 2 minutes interrupts in this stage can need to be applied again.
